# A voter that had missed a lost purge brought its text back

- **Found by.** An independent check of `release`, which a model ran.
- **Showed as.** One of three voters was down for a purge and for the `release` after the version store lost it. On its return the text was served for good.
- **Cause.** The only evidence was that no node had the content, and this one had.
- **Fix.** `release` repeats the retraction from [its trace](../traces-of-lost-writes.md), whatever the index has. Retracting what a majority lacks was rejected: one new disk and one lagging voter look the same.
- **Test.** `TestAVoterThatMissedALostPurgeDoesNotUndoIt`.
- **Cost.** None of its own. If the trace is lost too, the operator must repeat the purge.
