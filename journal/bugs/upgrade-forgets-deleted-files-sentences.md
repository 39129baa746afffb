# Text of a long file that was deleted under 0.1.2 returns without its walls

Mended, at the price of [a question](../upgrade-to-traces.md).

- **Found by** a check of the fixes to links between files, which a model ran.
- **It showed** when ten paragraphs of a walled file of 110, deleted before the upgrade, were pasted into open files after it. Most got no wall.
- **Cause.** That release recorded 24 sentences of a file, and nothing more when it was deleted.
- **Tried.** Reading the version that is kept. If a hold has kept one, the first import with new text now reads it and records all of its sentences, which outlast the hold. Without a hold there is none: `--keep-superseded` keeps nothing of a deleted file.
- **Why it stayed.** A backup by 0.1.2 of the script's cluster has one record for the file, with a digest of the whole, a sketch of 144 bytes and no content. A paragraph outside the sample can't be told from a new one, so only walling all new text would close it.
- **Test.** `TestAHeldFileThatAnEarlierReleaseDeletedIsKnownByAllOfItsText`.
- **Cost.** An import with new text asks for the records of the long files that earlier releases deleted. It is refused while the shard of a copy that it has yet to read is down, as it is for a file that is deleted now.
- **Left.** A file's earlier kept versions aren't read.
- **Fix.** All new text that the sample can't rule out now gets that file's restrictions, provisionally, until its one question is answered.
  The script passed unchanged, and `TestNewTextMayBeThatOfAFileWhoseSentencesAnEarlierReleaseForgot` keeps it so.
