# A late withdrawal removed a file that had returned

- **Found by** the follow-up of leads, which a model ran.
- **It showed** as a document that was gone, after an import had found its file unchanged.
- **Cause.** That import left no trace in the store.
- **Fix.** A load that changes nothing is a log entry, and closes its documents' keys. Puts, postponements and withdrawals open them. See [the options](../confirming-a-document.md).
- **Test.** `TestEveryAcknowledgedPutOvertakesLateCopiesAndKeepsItsAnswer`.
- **Cost.** A withdrawal that follows a confirmation may take one more round trip.
