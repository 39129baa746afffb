# rename-back-lifts-feeds-suspension

- **Found by** an independent check of the fixes to names, which a model ran.
- **How it showed.** HR suspended kim, who was renamed. HR's next file lacked the row, the rename was taken back, and she read.
- **Cause.** The directory's suspension of the old name counted as another feed having the row, so HR's claim was dropped.
- **Fix.** A missing row ends no [claim](../suspensions-across-names.md) on a user of the directory. It is listed, and lifting it ends only that claim.
- **Test.** `TestOnlyItsFeedOrAPersonEndsASuspensionAndItsFeedAlwaysCan`, `TestLiftingAMissingRowEndsOnlyThatFeedsSuspension`.
- **Cost.** A feed that drops the suspension of a deactivated user has it listed, and a rehire waits for its `false` or for `picket lift`.
