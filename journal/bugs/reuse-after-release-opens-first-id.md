# Reusing an id after a release opened an earlier one

Found by an independent check of loads, run by a model.

**How it showed.** A feed renamed a to b to c, and c was released. Once b was given to another document, a user who was walled off from c read a.

**Cause.** A released move was dropped when its old id got other text, also for the ids that led through it.

**Fix.** It is never dropped, and ends for its own old id as any other move does.

**Test.** `TestAnEarlierIDLeadsThroughAReleasedMoveWhoseOldIDIsReused`.
