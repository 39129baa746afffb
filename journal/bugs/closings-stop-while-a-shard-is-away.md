# Closings stopped while a shard was away

A model found it.

**How it showed.** With all copies of a shard paused, a running connector wrote one closing and then read nothing for ten minutes. Files that were closed or deleted meanwhile stayed in results.

**Cause.** Each long step had to ask for walks beside it, and the wait for the index at the end of a pass did not. It also waited after mere closings.

**Fix.** One loop walks and closes beside the whole pass, and only an opening waits for the index.

**Test.** `ClosingsWaitForNoShard`, in `e2e/connect/moves_test.go`. The nights pause the shard too.
