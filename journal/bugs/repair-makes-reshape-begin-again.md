# A repair made a reshape begin again

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** The rerun added a second set of copies.
- **Cause:** A repair cleared the only record of the reshape.
- **Fix:** It keeps it.
- **Test:** `TestARepairKeepsTheRecordOfAReshape`.
