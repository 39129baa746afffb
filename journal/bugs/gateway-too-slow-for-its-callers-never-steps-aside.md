# A gateway too slow for its callers never stepped aside

- **Found by** a model, which made one gateway's syncs take 2 s while callers gave up after 1.
- **It showed** as a gateway that answered nothing, and passed `/readyz` and `picket status` for good.
- **Cause.** Only a wait for the trail that ended well was timed, so the last quick figure stood.
- **Fix.** The wait is at least the age of the oldest under way, and one whose caller gave up counts as long as it lasted.
- **Test.** `TestAWaitForTheTrailCountsBeforeItEndsAndIfItsCallerGivesUp`.
