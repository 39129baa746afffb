# old-line-without-text-withdraws-newer-version

**Found by** a model.

**How it showed.** A claim opened with empty notes (`source_version` 1) and got them in the next batch. A rerun of the first batch withdrew version 2, with exit 0.

**Cause.** The importer withdrew the id of every line without text, and compared no versions. It also took `source_version` 0 for none.

**Fix.** Such a line passes [the gate](../one-gate-for-feeds.md), by its version or else its date.

**Test.** `TestAnOldLineWithoutTextWithdrawsNoNewerVersion`.
