# After a late catch-up, a folder that a feed had left gave no walls when the feed returned

**Found by** an independent check of upgrades and restores, run by a model.

**How it showed.** A feed took a document out of a folder after the backup. After a late catch-up it filed the document there again, and walled the folder. The walled user still read it.

**Cause.** A list applies every removal as a person's, so that no stale file undoes it. A feed that merely goes on naming the folder which a person took something out of brings no walls.

**Fix.** Unless the old cluster's pin shows that a feed was overruled, a further line marks the feeds' requests for that folder as bringing its walls and level.

**Wrong guess.** Removing it in the feed's name would let a stale file put it back. Doing both would leave no request for the feed's next sync to withdraw, so an honest return would always be held back.

**Test.** `TestAFolderThatOnlyAFeedHadLeftGivesItsWallsWhenTheFeedReturns`, which also checks a person's removal.
