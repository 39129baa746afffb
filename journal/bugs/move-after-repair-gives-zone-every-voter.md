# A move gave one zone every voter

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** It needed no `--accept-risk` after a repair.
- **Cause:** A worse layout passed for the risk that was there.
- **Fix:** The number of voters is compared too.
- **Test:** `TestAMoveDoesNotWorsenWhatARepairHasCrowded`.
