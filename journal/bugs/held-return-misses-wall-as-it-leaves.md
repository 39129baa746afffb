# After a late catch-up, a held return to a folder misses the wall of the sync that ends it

**Open.** Found by an independent check of the fixes, run by a model, which compared a late catch-up with an exact one on random feeds.

**How it shows.** A feed unfiled a document after the backup. After a late catch-up it files it again, which is held back. Its next sync both unfiles it and walls the folder. After an exact catch-up the document keeps that wall. Here it doesn't.

**Cause.** A held move gets its folder's walls only when the feed [repeats the row](catch-up-takes-feeds-removal-for-a-persons.md), and that sync lacks it.

**Not tried.** The store could apply the folder's walls once more when a feed withdraws a request that it had repeated. That would change every held move, and not only those of a catch-up.

**Script.** `faults/catch-up/held-return-misses-wall-as-it-leaves.py`.
