# lift-takes-anothers-level

- **Found by** the check of imports, which a model ran.
- **How it showed.** Lifting one feed's level also ended a person's lower one, and one that another feed had set since.
- **Cause.** A raise forgot the level beneath, and a confirmation left others' requests listed.
- **Fix.** The pin remembers lower levels, and any confirmation ends all requests to lift.
- **Test.** `TestLiftingOneFeedsLevelLeavesTheOthers` and `TestLiftingPassesOverALevelThatAnotherFeedHasSetSince`.
- **Cost.** One pin for each level that has another beneath. Levels that 0.1.2 forgot return only with their feed's next load.
