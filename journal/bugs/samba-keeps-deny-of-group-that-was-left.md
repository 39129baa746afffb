# Samba kept the deny of a group that a user had left

A model found it.

**How it showed.** A file denied a group and allowed one of its members by name. She left the group. Samba went on refusing her, and Picket served her.

**Cause.** Samba takes a group's denied rights from the Unix entry of each user who is in the group when the rules are set. The descriptor doesn't show that. It does so only where the server's own `getpwnam` and `getpwuid` know the user, as with `libnss-winbind`. Without that its log says "could not create token", it takes her for no member, and the script showed nothing. With a `passwd` that has her, it showed the fault again on release 0.4.0.

**Fix.** Without `--windows`, a user who is allowed by name where a group is denied is kept out, and the file is listed. The server says which SIDs are users' (`LsarLookupSids`), once in a walk, and only for descriptors with a deny. A SID that it doesn't know counts as whichever closes more.

**Test.** `TestSambaAdmitsOnlyByPlainEntries`, and `SambasDiskHasItsSay`, in `e2e/connect/samba_test.go`.
