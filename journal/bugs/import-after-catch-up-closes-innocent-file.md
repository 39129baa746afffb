# import-after-catch-up-closes-innocent-file

**Found by** a test of the fixes to catch-up, which a model ran.

**How it showed.** The import after a catch-up gave a file the restrictions of an unrelated one that had had its name.

**Cause.** Catch-up withdraws a record whose text it lacks, and the import took the file for one that was back at an old place.

**Fix.** A file that is exactly as it was withdrawn takes nothing from the id's other files, if it has none of their text.

**Test.** `TestALateCatchUpFollowsSplitsCopiesAndMerges`, in its rolled-over files.

**Cost.** None. [catch-up-makes-folder-stale](catch-up-makes-folder-stale.md) had the same cause.
