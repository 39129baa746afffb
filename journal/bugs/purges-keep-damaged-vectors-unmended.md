# Purges kept damaged vectors from being made again

- **Found by** an independent check of the index, which a model ran.
- **It showed** as searches that stayed `partial` for up to 25 s, in place of 5 s, after damage to a million long vectors while a few documents were purged each second.
- **Cause.** The merge that repairs vectors listed the live documents and then read their content. If one had been erased in between, the whole merge failed and was put off. It also made the vectors of erased chunks again, if the content still had them, and those stayed until the next erasure.
- **Fix.** The vectors are made before the rest of the segment, and a document that is dead once it has been read is left out of all of it. Erased rows stay erased. The repair of postings already skipped such documents and rows.
- **Not chosen.** Blank rows. Marked as erased, they would keep their postings, since the mark says that nothing is left of a row. Unmarked, a restart could revive them without their vectors.
- **Tests.** `TestErasuresDoNotStartARepairOver`, for vectors and postings, and `TestARepairBringsNoErasedVectorBack`.
- **Cost.** In a large merge on an idle node, the first check of the inputs' vectors, and any repair, no longer run beside the merge of postings.
