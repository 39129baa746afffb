# A standby whose archive had lost its log couldn't be released

**Found** by an independent check of the fixes, run by a model. Not even `--accept-gap --no-fence` did it, though it did once the whole archive was gone.

**Cause.** `--no-fence` excused only a failure to open the archive.

**Fix.** An archive that has had a log, and has no entry left, counts as one that is lost. One with some entries left is still refused, since those may have revocations.

**Test.** `TestAStandbyWhoseArchiveHasLostItsLogIsReleasedOnlyWithoutAFence`.
