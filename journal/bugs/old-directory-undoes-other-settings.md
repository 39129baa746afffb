# One setting undid the others

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** A change from an old directory put the other settings back.
- **Cause:** All had one generation.
- **Fix:** `staging_epoch`, `log_keep` and the retention each have their own.
- **Test:** `TestASettingUndoesNoOther`.
