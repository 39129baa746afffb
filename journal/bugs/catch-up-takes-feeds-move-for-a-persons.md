# After a late catch-up, a folder that a feed had moved from gave no walls when the feed returned

**Found by** an independent fuzzer of restores, run by a model.

**How it showed.** A feed moved a document to another folder after the backup, and the first was walled. After a late catch-up the feed moved it back. That was held back, and a walled user with a grant on the document read it. The old cluster kept them out.

**Cause.** That of [a feed's removal](catch-up-takes-feeds-removal-for-a-persons.md), whose fix left out a parent that another had replaced.

**Fix.** The same line is listed for a move.

**Test.** `TestAFolderThatAFeedHadMovedFromGivesItsWallsWhenTheFeedReturns`, which also checks a person's move.
