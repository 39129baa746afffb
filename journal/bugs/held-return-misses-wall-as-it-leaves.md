# After a late catch-up, a held return to a folder missed the wall of the sync that ended it

**Found by** an independent check of the fixes, run by a model, which compared a late catch-up with an exact one on random feeds.

**How it showed.** A feed unfiled a document after the backup. After a late catch-up it filed it again, which was held back. Its next sync both unfiled it and walled the folder. After an exact catch-up the document keeps that wall. Here it didn't.

**Cause.** A held move got its folder's walls only when the feed [repeated the row](catch-up-takes-feeds-removal-for-a-persons.md), and that sync lacks it.

**Fix.** From protocol 7, a held move gets them once more in the write that ends it, whether that lacks the row, removes it or names another folder. This holds for every held move, and not only for those of a catch-up.
A request that the feed hasn't sent since it was closed brings nothing, as before.

**Test.** `TestAHeldReturnToAFolderKeepsTheWallsOfTheSyncThatEndsIt`, which also checks a feed that never returns.
