# `release` held back a later file of a retracted file's name

- **Found by** the seeded test of lost retractions, which a model ran.
- **It showed** after a rename and a retraction were both lost. An innocent file that had taken the old name needed `--reinstate`.
- **Cause.** `release` retracted the old name's record, since only that knew the text.
- **Fix.** The new id gets a retracted record with that text's sketch and marks, and the old one is moved there, as the lost import had done.
  Giving the old id an empty version was tried first: without a sketch, an import can't tell a newcomer from the file's return.
- **Test.** `TestALostRenameAndRetractionLeaveTheOldNameFree`, which also renames the retracted files again, and back.
- **Cost.** The old id is still retracted, and listed, without proof that the same text went to one unused id: if the file was edited, is on legal hold,
  or was renamed by an import before `release`, if the retraction spared others, or if a node or a trace may be missing.
