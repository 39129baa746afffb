# repeated-import-brings-back-deleted-row

**Found by** a model.

**How it showed.** A sync withdrew a deleted claim. A rerun of the day's batch served it again, though the file was dated earlier.

**Cause.** Only a sync asked whether its file was stale, and a withdrawal lets the same `source_version` return.

**Fix.** A row's absence is dated, and [the gate](../one-gate-for-feeds.md) admits no line from before it. A fresh copy of the batch that added the row is known by its rows.

**Test.** `TestARepeatedBatchBringsNothingBack`.
