# Each move kept a copy of a folder's viewers

A model found it.

**How it showed.** 2,000 documents left a folder of 2,000 viewers, one of them revoked, while another joined before each. Every gateway then held hundreds of megabytes more, for good.

**Cause.** A move froze the whole list under its hash, so one more viewer made a whole new record, and none was ever deleted.

**Fix.** Frozen rules are a difference from the folder's last, and a record that nothing names is deleted (`../what-a-move-writes.md`).

**Test.** `TestAMoveCostsTheSameHoweverWidelyItsFolderIsShared` and `TestAnExportHasTheDepartureThatHasReplacedOneOnItsPage`, in `internal/store/permissions/frozen_test.go`.
