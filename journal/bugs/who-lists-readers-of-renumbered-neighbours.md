# `audit who` listed the readers of renumbered neighbours

A tester of [the fix for renames](who-saw-misses-a-renamed-file.md), run by a model, found it. A record that nobody had read got the readers of others.

**Cause.** A feed's old id was taken to stay the document's, even after another had arrived there.

**Fix.** An arrival ends a place too.

**Test.** `TestAFeedsOldIDIsAnothersOnceThatHasArrived`.
