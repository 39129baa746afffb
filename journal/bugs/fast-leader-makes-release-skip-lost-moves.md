# A wrong leader's clock made a release skip lost moves

**Found** by an independent check of the fixes, run by a model. The permission store went back, and a renamed document was served without a wall from long before.

**Cause.** The release looked for lost moves only from a minute before the gap, since earlier stamps may be of another loss. Both times were single leaders'.

**Fix.** It also goes back by stamps alone, to the last change that knew nothing of the lost revisions, and takes all that follows. The test by time stays beside it, since a slow write's old stamp can land after a newer one. The searches for lost retractions and purges still begin an hour before the gap's time.

**Test.** `TestALostMoveIsRepeatedWhateverTheClockOfTheStoreThatWentBack`, seen to fail, and the finder's script with either store's clock.
