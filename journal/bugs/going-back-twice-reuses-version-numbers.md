# Going back twice used version numbers again

An independent check, which a model ran, named it as a lead from reading the code.

**How it showed.** Two forks from one disk, within eleven days of an earlier jump, gave the same numbers and epochs.

**Cause.** The jump was the larger of the time in milliseconds and the known value plus 10^9. After one jump the second term
won, and it doesn't depend on the time.

**Fix.** The jump is to the time in microseconds. The margin is only for a clock that is behind the counter. Entries of
earlier protocols jump as they did.

**Test.** `TestNoNumberIsUsedAgainWhicheverDiskComesBack`, `TestAnEarlierReleasesForkKeepsItsEffect`.

**Cost.** Numbers after a loss or a restore have 16 digits.
