# A hex dump filled the memory, and held up its shard

- **Found by** the stress run, which a model ran.
- **It showed** with a dump of 32 MiB, with colons. It took 4.3 GiB of each replica, and the next document appeared after 35 s or more.
- **Cause.** Every run of up to eight words of an identifier is a term, so the dump had 1.1 GiB of postings, all built in the heap.
- **Fix.** Large pieces of postings go to files, which brought the memory to 1 GiB. And over 12 codes with one mark between them are one identifier, as 1.4.2 is, with no pieces. The script now sees 250 MiB and 7 s.
- **What is left.** Text that is all shorter chains, or whose marks keep changing, still has up to seven terms a word. Its memory is bounded, but 32 MiB of it can hold up its shard's additions for about 40 s.
  A cap on a chunk's terms would lose matches in silence, and many small chunks would pass it. Sorting terms by buckets saved nothing. Listing only pairs, and confirming by the wording, would change samples and the query's encoding, and was not tried.
- **Tests.** `TestADumpIsOneIdentifier`, and `TestPostingsOfManyIdentifiersAreBuiltInFilesAndLoseNothing`, whose text now changes its mark so as not to be a dump.
- **Cost.** A few bytes from the middle of a dump, typed with their colons, no longer find it. The postings' format is 5. Large postings are written twice.
