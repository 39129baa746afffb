# Confined key changes anothers temporary wall

Found by an independent check of loads, run by a model. A confined key added a member to another feed's temporary wall.

**Cause.** The gateway passed every row of such a group.

**Fix.** The store counts each source's rows of a temporary wall, and refuses a confined key where another has any.

**Test.** `TestAConfinedKeyChangesOnlyItsOwnTemporaryWalls`.
