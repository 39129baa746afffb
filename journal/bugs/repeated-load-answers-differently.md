# A repeated load got other outcomes

- **Found by** a recorded run, which a model ran.
- **It showed** as a document that was added, and then reported as retracted or replaced under the same request id.
- **Cause.** Outcomes came from the repeat's own plan.
- **Fix.** They travel in the command, and are kept in its receipt.
- **Test.** `TestEveryAcknowledgedPutOvertakesLateCopiesAndKeepsItsAnswer`.
- **Cost.** About four bytes a document in the log and the receipt.
