# A wall missed a group that was nested from outside the base

A model found it.

**How it showed.** In OpenLDAP ana was in a group outside the base DN, which was in a walled group. She was served the walled document.

**Cause.** An unknown member was only listed.

**Fix.** If any member is unknown, the server's other entries are read too, and pass on walls alone. One that is still unknown walls everybody, unless its DN has a form that only accounts have: OpenLDAP keeps deleted accounts in their groups, and says the same of a hidden entry as of a deleted one.

**Test.** `TestAWallHoldsThroughGroupsOutsideTheBase`, in `directory/plain_test.go`.
