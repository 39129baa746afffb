# A noted hold missed a moved document

**Found by** a model that tested the fix for [restrictions on hold](../a-held-cluster-takes-every-restriction.md), before its release.

**How it showed.** The load brought the document under a new id, and a purge erased it. A hold for another matter also settled the first one's note.

**Cause.** Notes were matched by the new id alone, and settled whatever their reason.

**Fix.** They are matched by the old ids too, and a hold settles only its own reason.

**Test.** `TestNotedHoldsFollowAMoveEachWithItsReason`.
