# The advised end of a doubt lifted newer retractions

- **Found by** an independent check of the fixes to upgrades, which a model ran.
- **It showed** when an import listed a chunk that was retracted after the upgrade as merely doubted. The advised `--reinstate-unknown` served it.
- **Cause.** One bit said that a document had doubted chunks, and the flag implied `--reinstate`.
- **Fix.** The outcome has the doubted positions. The advice is now `--end-doubt`. It sends `reinstate_unknown_through`, which ends doubts and lifts no mark.
  At first `--reinstate-unknown` itself was narrowed, which broke the steps in 0.1.2's changelog.
- **Test.** `TestVouchingLiftsNoKnownRetraction`, `TestOnlyReinstateLiftsAKnownRetraction` and `TestTheReportListsDoubtedChunksApart`.
- **Cost.** One more flag. Text that a load has held back for a retraction without fingerprints is marked, so it still needs `--reinstate-unknown`.
