# `release` held back another part of a split file, and didn't say so

- **Found by** a check of `release`, which a model ran.
- **It showed** after a split and one part's retraction were lost. The other part stayed hidden, and only the next import named it.
- **Cause.** `planSurvivor` retracts the first file whole, which [ended a leak](release-serves-retracted-section-from-its-first-file.md), and the import passes that on.
- **Fix.** `release` follows the lost links from every document that it retracts, and lists the takers under their last ids, with the way to serve them.
  Those with retracted text of their own are left off that list.
- **Test.** `TestReleaseNamesTheOtherPartsOfAFileThatItRetracts`.
- **Cost.** The parts stay closed until they are reinstated. A trace has no text, so nothing says which of the first file's sentences were retracted.
