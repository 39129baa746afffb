# A replay shed the wall of a part that a catch-up had withdrawn

**Found** by an independent check of the fixes, run by a model. A walled part of a split was withdrawn for want of its later edit. A replay of the old id's line from before the split then served its text.

**Cause.** `gainsFrom` finds no text in a withdrawn document, so the line seemed to gain none.

**Fix.** `mayGainFrom`: a document that is listed as lacking its text may have had any, so the line takes its restrictions as a question. Reading the withdrawn text was tried first, but no index node has it. The cost: until that document is put again, an innocent edit of the old id that lacks its `moved_at` can be asked about too.

**Test.** `TestAReplayShedsNoWallOfAPartThatACatchUpHasWithdrawn`.
