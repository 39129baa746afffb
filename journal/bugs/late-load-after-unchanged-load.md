# A late load undid one that changed nothing

- **Found by** a recorded run, which a model ran.
- **It showed** when a paused gateway woke with a wrong load, after the right one was answered as unchanged.
- **Cause.** The right one never reached the store.
- **Fix.** A load that changes nothing is a log entry, and closes its documents' keys. Puts, postponements and withdrawals open them. See [the options](../confirming-a-document.md).
- **Test.** `TestEveryAcknowledgedPutOvertakesLateCopiesAndKeepsItsAnswer`.
- **Cost.** As for [the late put](late-put-undoes-unchanged-load.md).
