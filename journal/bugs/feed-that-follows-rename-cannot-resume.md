# feed-that-follows-rename-cannot-resume

- **Found by** an independent check of the fixes to names, which a model ran.
- **How it showed.** HR suspended kim, followed her rename, and said `false`. She stayed suspended.
- **Cause.** Nothing ended the claim on the old name. After a rename in case, the directory and HR each held the other's resumption back.
- **Fix.** Once a claim's row is missing, the feed's word under another name [moves or ends it](../suspensions-across-names.md). Each source of a directory's user gives up its own claim.
- **Test.** `TestOnlyItsFeedOrAPersonEndsASuspensionAndItsFeedAlwaysCan`, `TestAFeedThatFollowsARenameLeavesNothingToLift`.
- **Cost.** A second key for each name that a claim holds under.
