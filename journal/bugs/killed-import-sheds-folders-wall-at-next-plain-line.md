# killed-import-sheds-folders-wall-at-next-plain-line

**Found by** a model, with the twin of a move's steps.

**How it showed.** An import was cut off after it had ended an old id. The next night's line named no move, and the new id lacked the walls and level of the old one's folder.

**Cause.** Those come only with the copy that follows the import's rows, and nothing said that it was still due.

**Fix.** A recorded move owes that copy, and whoever puts the new id makes it. [A move takes effect at one point](../a-move-takes-effect-at-one-point.md).

**Test.** `TestARestrictionFromBeforeAMoveTookEffectFollowsIt`.
