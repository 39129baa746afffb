# The repeat of a lost split serves a rest that was merged since

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** If a catch-up lost a split and the later merge of its rest into the other part, the feed's repeat of the split serves the rest without that document's walls or folder, until the merge is repeated too.

**Cause.** By reading: the same two ids have two lost moves, and a lost move's record has no time. So `saysItStays` and `isFoundAgain` take the repeat of the first for the last word on both.

**Tried.** [Letting a lost move take later versions of its old id](repeat-of-first-lost-move-opens-old-id.md) doesn't mend it. The record needs the move's time, for both to compare. There was no time to check that.

**Script.** `faults/catch-up/repeat-of-split-serves-rest-that-was-merged.py`.
