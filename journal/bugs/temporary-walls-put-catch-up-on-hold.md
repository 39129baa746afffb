# An import's temporary walls put a late catch-up on hold

- **Found by** an independent check of the operator's tools, run by a model.
- **It showed** as a `check` line for each member of a temporary wall's group, and so a hold, though nothing had moved. `restore --to` also set the later imports' temporary walls again.
- **Cause.** Since the list follows every former membership and every interim value, it saw those that a load makes and ends by itself.
- **Fix.** Neither counts a temporary wall. One that still stood when the old cluster ended is listed as before.
- **Test.** `TestATemporaryWallIsNoMoveToALateCatchUp`, `TestARestoreToATimeRepeatsNoTemporaryWall`.
