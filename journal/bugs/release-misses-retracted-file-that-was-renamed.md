# `release` missed a retracted file that had then been renamed

- **Found by.** An independent check of the traces that `release` repeats, which a model ran.
- **Showed as.** The store lost a file's import, retraction and rename. The next import served it under its new name. So it did a retracted section that had been cut out.
- **Cause.** Links were followed only backwards.
- **Fix.** The version store's links are [traced](../traces-of-lost-writes.md) too. Each id that took text after a retraction inherits what keeps that out.
- **Test.** `TestTheSameFilesAreServedAfterLostRenamesAndRetractions` compares seeded histories with the cluster before it went back. `TestALostRetractionFollowsASectionThatWasCutOut`.
- **Cost.** A load that moves text waits up to 100 ms for its trace. If the retracted text is unknown, all new text at those ids is held back, and they are listed.
