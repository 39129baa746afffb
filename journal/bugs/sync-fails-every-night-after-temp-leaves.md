# sync-fails-every-night-after-temp-leaves

**Found by** a model.

**How it showed.** A temp joined and left, so HR's export had its earlier rows. The sync removed her and exited with 1 as stale, and so did every later night.

**Cause.** A replaced file was an error even if it asked for nothing but removals.

**Fix.** Such a file, if its date is fresh, succeeds. It still replaces no file in the source's note, so if it was an old one after all, the current file puts the joiner back.

**Test.** `TestASyncSucceedsOnceAJoinerHasLeftAgain`.
