# A chunk's retraction hid the document's other chunks for a moment

An independent check of the index, run by a model, found it. Complete answers counted too few while chunks were retracted.

**Cause.** A document's old slot died before the view with its new one was published.

**Fix.** A search counts only if no change in place overlapped it, and is otherwise made again. The third time, changes wait for it (`index/shard/steady.go`).

**Test.** `TestAWriteInTheMiddleOfASearchHidesNothing` and `TestListingsBesideWritesAreWhole`, each under five kinds of write.

Three readers counted 1,000 documents on a healthy cluster of two shards, beside 200 writes of each kind.

| writes | wrong before | `partial` before | wrong after | `partial` after |
| --- | --- | --- | --- | --- |
| moves to new folders | 15 of 1,937 | 0 | 0 of 2,646 | 0 |
| retractions of chunks | 12 of 3,197 | 0 | 0 of 2,598 | 0 |
| patches, 50 ms apart | 2,107 of 2,930 | 0 | 0 of 1,929 | 0 |
| patches without a pause | 1,031 of 1,081 | 0 | 0 of 936 | 0 |

A plain readers' lock was rejected: waiting searches can hold all of a node's cores, which the search that has the lock needs.
