# catch-up-after-a-write-leaves-newer-versions

- **Found by** an independent check of catch-up, which a model ran.
- **It showed** as a newer version that was only listed, with exit 0, after an unrelated put.
- **Cause.** Any write to the restored cluster turned recovery off for every document.
- **Fix.** Only the documents that a write bears on are left out (`catchup_touched.go`). If an index disk was named, they give exit 1 until they are put again, or `--allow-unrecovered` is passed.
- **Test.** `TestACatchUpAfterWritesRecoversTheVersionsThatTheyDontBearOn`.
- **Cost.** Such a run used to exit with 0. A hold, or a grant on a folder that text has left, counts as bearing on it, though neither closes anything.
