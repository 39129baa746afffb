# A large load judged a move by what had since become of the old place

**Found by** the model that tried to mend [the walls of a return](put-back-file-keeps-revoked-groups-wall.md), with random histories, and shown with `sync` on a real cluster.

**How it showed.** A load of over 10,000 rows moved a folder to a new one that a user views, and its old parent under another that he views. He read a document in it from which he was revoked.

**Cause.** A move is judged again once its load has granted. That took the old place as it was by then, where he seemed to have read all along.

**Fix.** The move keeps its departure: the folders that it left, and which of their viewers came later. An origin has the same.

**Test.** `TestAMoveIsJudgedByThePlaceThatItLeftAsThatWasThen`, seen to fail.

**Cost.** A viewer whom a large load adds above both places counts as new there [if the load moves the old place too](large-load-walls-reader-of-file-that-stays-inside.md), so a moved document that excludes that viewer, or a group, gets a listed wall.

**Not mended.** A check found that a load which a development build left unfinished fails under this one, since the value of `Transit1/` changed. No release has written that key.
