# folder-retraction-misses-document-whose-move-failed

**Found by** a model, which was testing [the rule for moves](../a-move-takes-effect-at-one-point.md).

**How it showed.** A put failed after it had recorded its move. `picket retract --folder` exited with 0, and the repeated put then served the text in that folder.

**Cause.** The command passed over every ended id, and the new id had no record to list. A failed import had always left that state.

**Fix.** It takes an ended id whose text has yet to be stored. The retraction follows the move.

**Test.** `TestAFoldersRetractionCoversTextOnItsWayToANewID`.
