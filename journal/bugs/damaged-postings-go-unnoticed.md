# Damaged postings were searched until a restart

- **Found by** the check of the index, which a model ran.
- **It showed** as keyword searches that lacked matches, without `partial`, after 512 KiB of a running replica's postings had turned to zeros.
- **Cause.** Postings were checked only at a start, a merge, a purge or a warming. A merge checked them before it read them, so damage meanwhile got good checksums.
- **Fix.** Every file of a segment is scrubbed. Searches that would read a damaged one are refused until it has been made again. A merge or a copy checks its inputs after it has read them. [The options](../scrubbing-segments.md).
- **What is left.** Between the damage and the scrub's next pass, a search may still miss matches, or stop the node, whose start then mends the file.
- **Tests.** `TestDamageIsMendedUnasked`, `TestDamageAmongMergesErasuresAndRestartsIsMended`, `TestDamageIsNotSearchedWhileItsSegmentIsBusy`, `TestAnErasureIsNotTakenForDamage` and `TestNoCopyVouchesForDamage`.
- **Cost.** Up to 1% of a core for the postings, and as much for long vectors. Files that don't fit the memory are read from the disk without end. A merge reads its inputs once more.
