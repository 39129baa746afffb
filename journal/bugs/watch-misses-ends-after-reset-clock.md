# A watch missed ends after `reset-clock`

An independent check of the operator's reports, run by a model, found it. It gave no more expiries, and said that it had caught up.

**Cause.** Its token kept the time of the clocks that were ahead.

**Fix.** A token that is over 2 s ahead is refused, so the client drops its cache and begins again.

**Test.** `TestAnIdleClusterRecordsThatAnExpiryHasCome`.

A client that doesn't poll at all until the clocks have reached its token's time is not refused.
