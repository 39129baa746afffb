# A walls-only parent past the limit on depth missed later walls

**Found by** a model, with a script, while testing the first fixes of 0.4.1.

**How it showed.** It was answered with 200, and no link was made. A wall that was later put above it didn't reach the folder.

**Cause.** Every failure of the tree's check was taken for a cycle, which gets a copy of the present walls.

**Fix.** Too deep a tree is refused, as for a plain parent.

**Test.** `TestAWallsOnlyParentPastTheLimitOnDepthIsRefused`.
