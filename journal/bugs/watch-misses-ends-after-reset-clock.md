# A watch missed ends after `reset-clock`

An independent check of the operator's reports, run by a model, found it. It gave no more expiries, and said that it had caught up.

**Cause.** Its token kept the time of the clocks that were ahead.

**Fix.** A token that is over 2 s ahead is refused, so the client drops its cache and begins again.

**Test.** `TestAnIdleClusterRecordsThatAnExpiryHasCome`.

That missed a client that didn't poll until the clocks had reached its token's time. So the reset also records its revision, and any earlier token is refused.
