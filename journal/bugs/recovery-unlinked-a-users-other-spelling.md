# A recovery unlinked a user's other spelling

A model found it, in a check of release 0.4.0.

**How it showed.** `Ana@x.com` was provisioned after the restored time. Afterwards a wall on that name missed `ana@x.com`.

**Cause.** The list carried the directory's records, and not the links between spellings, which nothing made again.

**Fix.** A line of the kind `spelling` has the store link them, also for spellings that only the restored cluster has seen.

**Test.** `TestARecoveredDirectoryShowsNoMoreThanOneThatLostNothing`.
