# preview-counts-what-a-refused-sync-omits

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** The preview of a sync with a misspelt wall counted grants that the sync would leave out.
- **Cause.** It had its own condition for a sync that only restricts, which knew only bad rows.
- **Fix.** It uses the sync's.
- **Test.** `TestThePreviewOfASyncWithAMisspeltWallOnlyRestricts`.
