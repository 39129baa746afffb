# Two repairs left an old majority

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** The replaced hosts served a revoked document.
- **Cause:** The controller lacked the check that `picket move` makes.
- **Fix:** Both ask `OldMajorityMayReturn`. The places in the rosters stop this case too.
- **Test:** `TestRepairsLeaveNoOldMajorityThatCouldServe`.
