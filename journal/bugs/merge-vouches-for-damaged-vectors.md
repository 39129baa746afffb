# A merge copied damaged long vectors under good checksums

- **Found by** the check of the index, which a model ran.
- **It showed** as chunks that vector search never found again, without `partial`, after part of a file had turned to zeros.
- **Cause.** A merge read the mapped codes without checking them.
- **Fix.** A merge makes damaged long vectors again from content. This came with [the fix for failed erasures](../zeroing-removed-files.md). [A scrub](../scrubbing-segments.md) finds the damage sooner.
- **Test.** `TestAFailedErasureCopiesNoDamage`.
- **Cost.** The vectors that are made again are held in memory.
