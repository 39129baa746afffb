# repeating-lost-writes-erases-held-text

Found by the independent check of what `picket release` does after a loss, which a model ran.

**How it showed.** A hold or put that was repeated before the release made a blanked or lost copy, and the whole copy that the lost writes had kept was erased.

**Cause.** The new record hid the old content from the search for orphans.

**Fix.** An orphan with more text takes the place of the other copy of its version.

**Test.** `TestAHoldRepeatedBeforeTheReleaseKeepsTheWholeCopy` in e2e.

**Cost.** Two more reads for each orphan.
