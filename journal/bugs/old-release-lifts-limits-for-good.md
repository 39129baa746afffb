# Release 0.2.0 lifted limits for good

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** A move that it acknowledged dropped a `requires`.
- **Cause:** It could open upgraded data.
- **Fix:** It [no longer can](old-release-opens-upgraded-data.md).
- **Test:** `TestEveryNodeGuardsItsFilesAgainstDamageAndEarlierReleases`.
