# `TestAScrubFindsDamageThatNothingReads` failed once, on a busy machine

**Found** by a run of CI, at a load average over 150.

**Cause.** The test's, as a second reader agreed. Its helper walked a running replica's directory, and wrote each file anew. The scrub saw the first while it was cut to nothing,
and the replica rightly set the directory aside before the walk reached the second.

**Fix.** The helper opens every file first, and then overwrites the same bytes in place. No assertion changed.
