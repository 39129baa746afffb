# An unchanged folder was refused after a catch-up without index disks

- **Found by:** An independent check of catch-up, which a model ran.
- **It showed:** The import that catch-up asked for was refused as stale, since one file shared a sentence that was retracted from another.
- **Cause.** A file that was withdrawn for want of its text looked like an old copy of a deleted one.
- **Fix.** Catch-up lists in the root's history the files that it would have recovered with their text. They aren't stale, until an import of that root lacks them. A flag in the record would not have ended then, since an import writes nothing of a withdrawn file that is absent.
- **Test.** `TestAFileThatACatchUpLacksIsNotStaleUntilAnImportHasMissedIt` and `TestAFileIsAwaitedUntilAnImportLacksIt`.
- **Cost.** Past 10,000 files of a root, or if a store survives only in part, `--as-of now` may still be needed.
