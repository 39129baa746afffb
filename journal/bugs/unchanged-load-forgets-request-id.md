# A repeat of an unchanged load undid a correction

- **Found by** the check of the stores, which a model ran.
- **It showed** as superseded text that was served again, after a feed repeated its request.
- **Cause.** The gateway answered an unchanged load itself, so the store had no receipt.
- **Fix.** Every load is a log entry.
- **Test.** `TestEveryAcknowledgedPutOvertakesLateCopiesAndKeepsItsAnswer`.
- **Cost.** An unchanged night logs one entry a batch, and needs the version store's leader.
