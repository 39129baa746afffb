# OWNER RIGHTS of a group opened what Samba refuses

A model found it.

**How it showed.** A file was owned by a group, and let OWNER RIGHTS read. Samba refused the group's members, and Picket served them.

**Cause.** The connector put the owner in that SID's place, as Windows does. Samba's Unix list has no such entry, and only the owning user always reads.

**Fix.** Without `--windows` that allow counts only if the server says that the owner is a user.

**Test.** `TestSambaAdmitsOnlyByPlainEntries`, and `SambasDiskHasItsSay`, in `e2e/connect/samba_test.go`.
