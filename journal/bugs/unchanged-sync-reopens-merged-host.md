# An unchanged sync reopened a merged host

- **Found by** a check of the fixes to merges, which a model ran.
- **It showed** when the permissions file from before a merge was synced again.
- **Cause.** Any row of the feed that had placed the old id ended the withholding, even the one just displaced.
- **Fix.** That row is held back until the feed names another folder, or lacks it once.
- **Test.** `TestAFeedsMoveToAnIDInServiceOpensNothing`, `TestAWithheldHostIsPlacedByANewRow`.
- **Cost.** A feed that does mean the host to stay in the more open folder needs a person to lift its row.
