# Finalize ignored the spares

- **Found by:** A check of upgrades, run by a model.
- **How it showed:** A spare with the older release exited once the protocol was raised.
- **Cause:** Only nodes were asked.
- **Fix:** Spares are asked too.
- **Test:** `TestARotationOutlastsARepair`.
