# A failed erasure saved a segment again from its damaged file

- **Found by** a model, as a lead. It was reproduced in the shard's tests, not on a cluster.
- **It showed** as damaged codes of long vectors in a new file with sound checksums.
- **Cause.** When a patch failed, the segment was saved anew, but its codes are mapped from the old file. Merges copied them unchecked too.
- **Fix.** A merge replaces such a segment, and no erasure is counted until then. Every merge checks its inputs' files of long vectors, and makes damaged ones again from content.
- **Test.** `TestAFailedErasureCopiesNoDamage`.
- **Cost.** A merge of long vectors reads its inputs once more, and holds remade ones in memory. A receipt waits for the merge, and so for room on the disk.
