# A wall missed a member from a trusted domain

A model found it.

**How it showed.** A group whose one member was of a trusted domain was walled off from a file. He was served it, and everybody in the group's own domain was kept out.

**Cause.** An unknown member put the group's own domain behind its walls, and never that member.

**Fix.** A foreign principal is a walls-only member by its own SID, which its directory fills. A hidden member, or one elsewhere in the forest, walls the domain and all that it shares a trust with.

**Test.** `TestAForeignMemberHasTheGroupsWalls`, in `directory/logins_test.go`.
