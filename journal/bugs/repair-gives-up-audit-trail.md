# Repair gave up an audit trail

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** Both of its keepers were replaced, and `status` passed.
- **Cause:** Any segment of an ended chain passed for all of it.
- **Fix:** The end of each segment must reach the next, and the last the anchor. Archived segments count.
- **Test:** `TestAChainWithAHoleIsNotTakenForWhole`.
