# After a late catch-up, a group that a feed had left gave no walls when the feed returned

**Found by** an independent check of the fixes, run by a model.

**How it showed.** A feed took a user out of a group after the backup. After a late catch-up it put him back, and walled the group off from a document. He still read it.

**Cause.** A list applies every removal as a person's, so the feed's row was held back, walls and all. The [fix for parents](catch-up-takes-feeds-removal-for-a-persons.md) had left memberships out.

**Fix.** The same line marks the feeds' requests for a membership. From protocol 7, the store makes a marked membership walls-only when it holds it back. Nothing else sets that mark on a membership, so old log entries keep their effect.

**Rejected.** A walls-only membership that the catch-up itself adds would give the group's later walls to a user who never returns.

**Test.** `TestAGroupThatOnlyAFeedHadLeftGivesItsWallsWhenTheFeedReturns`, which also checks a person's removal, and that the grants stay held back.
