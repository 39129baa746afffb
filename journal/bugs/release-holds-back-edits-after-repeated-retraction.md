# `release` held back later edits though a retraction had been repeated

- **Found by.** An independent check of the traces that `release` repeats, which a model ran.
- **Showed as.** Every import held back a file's new sections, and `release` had named nothing. A second `release` did so to corrections.
- **Cause.** The gateway didn't know which versions a retraction had met, so their text counted as unknown. Nothing recorded what a `release` had done.
- **Fix.** The version store's result names the versions. `release` lists what it marks, marks many in a write, and records how far it has read.
- **Test.** `TestARepeatedRetractionHoldsBackNoLaterEdit`, `TestASecondReleaseLeavesCorrectionsAlone`.
- **Cost.** A field in the store's results, and so in its receipts.
