# `upgrade finalize` on a restored cluster counted as a client's write

**Found** by an independent check of the fixes to restores, run by a model. A catch-up demanded the command, and then left out every later put and grant.

**Cause.** The raising of the protocol was written as `admin`, and a cluster that a client has written to gets only restrictions. [The refusal of later formats](copied-upgrade-mark-leaves-old-ids-open.md) made that the usual path.

**Fix.** An upgrade's writes have the author `upgrade`, which is no client.

**Test.** `TestAClusterThatFinalizesBeforeItsReleaseMissesNothing`, seen to fail, and the finder's script in both forms.
