# A restarted gateway opened old ids

Found by an independent check of [the rule for old ids](wall-on-new-folder-misses-old-id.md), run by a model.

**How it showed.** A walled user read an old id once the gateway had resumed from its saved mirror.

**Cause.** That rule added present ids to the mirror, and a partition that had nothing else was not saved.

**Fix.** It is.

**Test.** `TestAResumedMirrorKnowsAnOldIDsPresentOnes`.
