# A restore left the marks that say that all records are upgraded

**Found** by an independent check of upgrades and restores, run by a model. It made two finds: a wall never reached an old id, and a promoted standby lost an end in a later move.

**Cause.** `present1` and `BelowBuilt1` were copied into a standby that had not finalized, and so stayed set while it wrote records without keeping them true. And a `release` replayed moves of 0.3.0 after the new cluster had set its own mark.

**Fix.** No cluster takes records in a format that is later than its protocol. Replaying earlier ones takes the mark back. Reading the code showed a third hole: `release` didn't wait for the upgrade's steps, so old ids were open for a while after any restore of 0.3.0. It waits now.

**Test.** `TestRecordsAreRestoredOnlyUnderAProtocolThatKnowsThem`, seen to fail, and both of the finder's scripts. With few records the steps end before the wait, so `TestAStandbysReleaseWaitsUntilItsRecordsAreUpgraded` gives a standby 40,000. It too was seen to fail.
