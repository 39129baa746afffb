# `archive verify` called an archive sound that lacked text

An independent check of the operator's reports, run by a model, found it. The restore then lacked a document.

**Cause.** It ignored the content that the last entry still owes.

**Fix.** It fails, and says how many documents lack theirs.

**Test.** `TestAShardThatIsDownKeepsNoRevocationFromTheArchive`.
