# A merge copied damaged long vectors under good checksums

- **Found by** the check of the index, which a model ran.
- **It showed** as chunks that vector search never found again, without `partial`, after part of a file had turned to zeros.
- **Cause.** A merge read the mapped codes without checking them.
- **Fix.** A merge makes damaged long vectors again from content. This came with [the fix for failed erasures](../zeroing-removed-files.md). Until a merge or a restart the damage still goes unnoticed, since no scrub reads segments: `damaged-postings-go-unnoticed` has that cause, and is open.
- **Test.** `TestAFailedErasureCopiesNoDamage`.
- **Cost.** The vectors that are made again are held in memory.
