# A second return let a revoked viewer in

**Found by** the model that tried to mend [the walls of a return](put-back-file-keeps-revoked-groups-wall.md), with random histories, and shown with `sync` on a real cluster.

**How it showed.** A document left a folder, which then got its revoked viewer. The first return kept her out, and the second let her in.

**Cause.** The second departure replaced the first, so she was no longer new there, and the return ended the wall.

**Fix.** A wall for a thing's own exclusion that is needed in the very place it came from names no place to return to. It still ends where nobody gets past that exclusion.

**Test.** `TestASecondReturnEndsNoWallThatTheFirstHasNeeded`, seen to fail.
