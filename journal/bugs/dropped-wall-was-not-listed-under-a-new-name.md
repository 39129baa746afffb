# A dropped wall was not listed under a user's new name

A model found it, in a check of release 0.4.0.

**How it showed.** A wall that its feed had dropped became a person's when its user was renamed, so `picket lift` never offered it.

**Cause.** Only a document's new id took such a wall as it was.

**Fix.** A user's or group's new name does too.

**Test.** `TestAWallThatItsFeedHasDroppedIsListedUnderAUsersNewName`.
