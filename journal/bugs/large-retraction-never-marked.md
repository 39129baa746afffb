# large-retraction-never-marked

**Found by** a stress run, which a model ran.

**How it showed.** 171 MiB of marks were proposed and refused without end.

**Cause.** Nothing bounded one document's note.

**Fix.** Past 2 million sentences only whole chunks are marked, and the rest counts as forgotten, which holds back all new text. A command takes no note once it is over its budget.

**Test.** `TestTooManySentencesLeaveOnlyTheMarksOfChunks`.

**Cost.** Each later change to such a document needs `--reinstate`, until `--reinstate-unknown`.
