# `release` holds back another part of a split file

Open.

- **Found by** a check of `release`, which a model ran.
- **It showed** after a split and one part's retraction were lost. The other part stayed hidden, and only the next import named it.
- **Cause,** from the code. `planSurvivor` retracts the first file whole, which [ended a leak](release-serves-retracted-section-from-its-first-file.md), and the import passes that on.
- **Not tried.** Listing the other takers, which the lost links name.
