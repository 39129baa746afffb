# A repeated patch sealed retracted text

Found by an independent check of the core, run by a model.

**How it showed.** A slow copy staged the text that it had read as that of the version which another copy had made.

**Cause.** A repeat took its own documents for the committed ones, which holds only for a put.

**Fix.** A repeated patch reads the committed content.

**Test.** `TestARepeatedPatchStagesOnlyWhatWasCommitted`.
