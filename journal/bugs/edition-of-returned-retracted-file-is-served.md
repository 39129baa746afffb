# The edition of a retracted file that had once been absent was served

Found by an independent check of loads, run by a model.

**How it showed.** The file was away for one import. A file that later replaced it in its folder got none of its restrictions.

**Cause.** Only a cut says that a retracted file has vanished, and the cut of the first absence hid the second.

**Fix.** An import notes the return, as a cut with a fixed early date. Neither that nor a cut of an earlier version counts as the loss.

**Test.** `TestARetractedFileThatHasReturnedCanVanishAgain`.
