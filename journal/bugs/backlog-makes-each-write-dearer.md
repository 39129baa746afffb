# backlog-makes-each-write-dearer

**Found by** a model.

**How it showed.** A grant cost the store 393 µs with a fresh basis, and 1,587 with one that was 6,000 restrictions old. So a store that had fallen behind applied more slowly, and stayed behind.

**Cause.** The guard against late writes read every closing since the basis, and past 4,096 of them read the database.

**Fix.** Memory has all the closings that a basis may need, and the last revision that closed each key (`state/recent_closings.go`). The closings are read only if that revision is the request's own, or may have set the same value. A table of shared cells was tried first. It is smaller, but a key that really was closed, or that shares its cells, still reads everything.

**Test.** `TestAnOldBasisIsCheckedWithoutReadingTheClosingsSince`, and the twin `TestClosingsInMemoryAndOnDiskRefuseTheSameWrites`.

**Cost.** 447 and 453 µs. By count, about 10 MB for 100,000 single restrictions, and 100 MB at most, after two million in bulk.
