# A purged segment came back after a power cut

- **Found by** the check of power cuts, which a model ran.
- **It showed** on btrfs: a merged segment's files were back, with the purged vectors and postings, after a cut 2 s after the receipt.
- **Cause.** An erasure was counted though nothing had synced the directory.
- **Fix.** It is counted only once the removed files are zeroed, synced and unlinked, and the directory is synced (`index/shard/shred.go`).
- **Tests.** `TestAnErasureWaitsForASearchThatMapsARemovedFile` and `TestARemovedFileIsZeroedOnceNothingMapsIt`. Only the script sees the directory's sync.
- **Cost.** One sync of the directory for each erasure.
