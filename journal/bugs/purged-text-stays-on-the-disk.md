# Purged text stayed in the blocks of unlinked files

- **Found by** the check of power cuts, which a model ran.
- **It showed** as a purged name that could be read from the raw ext4 device after the receipt.
- **Cause.** Content files that were compacted or empty, and all segment files, were unlinked without being overwritten.
- **Fix.** Each is zeroed and synced first, a segment's once no search maps it. So are discarded files, failed copies and the tail of a failed write. See [the options](../zeroing-removed-files.md).
- **Tests.** `TestPowerLoss`, `TestAnErasureLeavesNothingInFilesOrTheirBlocks`, `TestAnErasureWaitsForASearchThatMapsARemovedFile`.
- **Cost.** Merges and compactions write about twice the bytes. Blocks that an earlier release freed stay as they are.
