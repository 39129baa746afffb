# A group with Authenticated Users opened files to all

A model found it.

**How it showed.** A domain-local group had that member, and a file allowed the group. Samba put it in nobody's login. Picket served the whole domain.

**Cause.** The connector inferred a membership that the controller doesn't make.

**Fix.** Such a member brings the group's walls to everybody, and no grant. The group is listed.

**Test.** `TestWhatSambaLeavesOutOfALoginGrantsNothing`, in `directory/logins_test.go`.
