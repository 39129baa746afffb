# The repeat of one lost move hid the next from its old id

**Found** by an independent check of the fixes, run by a model. A catch-up had lost a to b and b to c, which lay in a closed folder. Once the feed repeated the first move, a served the text.

**Cause.** The lost move from b named the version that b had at the catch-up. The repeat arrived in a later one, which no move seemed to have left.

**Fix.** `lastTaken`: a lost move takes every version of its old id, until that is given to another document. Present ids and the search for a retraction's old ids both use it. A first try stopped at `endOf`, and failed: a put over a withdrawn record may be another file's, which ends a stay there.

**Test.** `TestTheRepeatOfOneLostMoveLeavesItsOldIDJudgedByTheNext`.
