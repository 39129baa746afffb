# Revoked user is suspended during move

Found by a model that read the code. A user was revoked, suspended, and resumed after a file had left the folder. They read it.

**Cause.** The withholding of what leaves a folder passes over suspended users.

**Fix.** The file gets a wall against that user.

**Test.** `TestARevokedUserWhoIsSuspendedDuringAMoveStaysOut`.
