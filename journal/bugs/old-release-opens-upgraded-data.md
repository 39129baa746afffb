# Release 0.2.0 opened upgraded data

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** It served and took writes there.
- **Cause:** It reads no record of the protocol in force.
- **Fix:** From protocol 7 each node writes `revoked.json` in format 2, which earlier releases refuse.
- **Test:** `TestEveryNodeGuardsItsFilesAgainstDamageAndEarlierReleases`.
