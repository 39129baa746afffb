# A late scan walled an edited namesake

- **Found by** an independent check of [an earlier fix](late-catch-up-misses-converted-new-scan.md), which a model ran.
- **It showed** after a late catch-up. Another folder's `report.md`, which had only been edited, took the wall of a deleted `report.pdf`. No release had it.
- **Cause.** Any version since the restore counted as an arrival.
- **Fix.** The catch-up notes such a namesake in the late entry (`older`), and a match by name alone passes over it.
- **Test.** The fate `namesake` in `TestALateCatchUpWallsJustTheScansThatTheOldClusterDid`.
- **Left.** The namesake is still closed, and listed, if it is in the scan's own folder, if it is first edited after the catch-up
  and imported alone, or if the version store's history since the restore is gone.
