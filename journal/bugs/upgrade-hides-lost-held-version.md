# upgrade-hides-lost-held-version

**Found by** a pass over the journal's own list, which a model ran.

**How it showed.** Under 0.1.1 a hold followed a file to a version without copying it, and the next edit erased that. After the upgrade, `status` passed.

**Cause.** The check compared only the listed copies with their records.

**Fix.** The text is gone. Once for each cluster with holds, a gateway reads the history before the upgrade, and lists each live version that ended under a hold with no copy. `status` then names it until the hold is released. Judging by gaps among the kept numbers was rejected, since a hold that comes after an erasure leaves the same gap.

**Test.** `TestStatusNamesAHeldVersionThatAnEarlierReleaseLost` in `e2e/`.

**Cost.** One pass over the kept history. A loss older than `history_keep` can't be found.
