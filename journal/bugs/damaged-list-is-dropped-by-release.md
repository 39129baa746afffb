# A release wrote over a list of restrictions that it couldn't read

**Found** by an independent check of the operator's tools, run by a model. It cut the list short, as a slip in an editor would. The next release dropped a waiting purge, and served.

**Cause.** An unreadable list counted as empty. That is right for a catch-up, which lists everything again, but an archive's entries are walked only once.

**Fix.** Taking an archive's later restrictions refuses while the waiting list can't be read.

**Test.** `TestAReleaseWritesOverNoListThatItCannotRead`, seen to fail, and the finder's script.
