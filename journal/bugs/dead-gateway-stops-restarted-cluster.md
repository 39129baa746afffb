# A wait for a dead gateway was blamed on the version store

- **Found by** the journal's own list of gaps, through a script, which a model ran.
- **It showed** as "no majority of the version store", after a power cut from which one of two gateways did not return.
- **Cause.** A replica gave one answer for every reason not to serve, and only the leader knew whom it awaited.
- **Fix.** The wait stays: that gateway may be a lost write's only witness. The leader's greetings now say whom it awaits, and every replica answers polls with that.
  Clients get `AWAITING_WITNESSES`. The admin key is told the names and the command, and other keys are sent to `picket status`.
- **Test.** `TestALeaderTellsPollsAndPeersWhomItsHearingAwaits`, `TestAFollowerTellsPollsWhomItsLeaderAwaits`, `TestAStoreThatAwaitsWitnessesIsNotSaidToLackAMajority`,
  `TestOnlyAnAdminIsToldWhichWitnessesAreAwaited`. The first script demanded service, against promise 10, so it was replaced by one that checks the refusal and follows its advice.
- **Cost.** A field in greetings, and a new reason under `unavailable`.
