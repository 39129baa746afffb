# identifier-chains-fill-index-memory

Open. The heap is mended, but the delay and the size of the postings are not.

**Found by** the stress run, which a model ran.

**How it showed.** A hex dump of 32 MiB, with colons, took 4.3 GiB of each replica, and the next document appeared after 35 s or more.

**Cause.** Every run of up to eight words of an identifier is a term, so the dump has 1.1 GiB of postings. All their pieces, and the merge of those, were in the heap.

**Fix.** A piece also ends at a million terms. Large pieces go to files, and are merged into a file. With no room on the disk, they are made again later, like any others. The node's own memory stays at about 1 GiB. No term has changed, so no search loses a match.

**What is left.** The shard indexes nothing else meanwhile: about 50 s on a busy machine. The file is mapped, so merges and searches bring it into the page cache.
Fewer or shorter pieces of an identifier would lose matches, and so would refusing such text. Sorting the terms by buckets didn't shorten the whole: the time is in cache misses and writes.
The way out is to list only pairs of words in such a chunk, and to confirm a longer identifier by its wording. That changes the postings' format, the query's encoding, scores and samples, and was not tried.

**Test.** `TestPostingsOfManyIdentifiersAreBuiltInFilesAndLoseNothing`.

**Cost.** Large postings are written twice, and need twice their size on the disk for a while.
