# The deny of a group above a hidden one was lost

A model found it.

**How it showed.** Ana was in `claims`, which was in `barred`, and both were hidden from the connector's account. A file denied `barred`. Samba refused her, and Picket served her.

**Cause.** Her `memberOf` shows one level, and the hidden group's own can't be read.

**Fix.** The connector [asks the controller for her login](../asking-for-logins.md). Whatever that has beyond the listing brings walls. If it can't be read, her account is closed, and listed.

**Test.** `TestWhatOnlyALoginShowsBringsWalls` and `TestALargeDomainIsAskedForFewLogins`, in `directory/logins_test.go`.
