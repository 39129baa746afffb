# catch-up-advises-lifting-renewed-wall

- **Found by** an independent check of recent fixes, which a model ran.
- **It showed** when a person repeated a wall, a suspension and a revocation in a restored cluster, and each catch-up said to end them as the old cluster had.
- **Cause.** A restriction that changed nothing left no trace.
- **Fix.** A restored cluster records it (`keys.ClosedHerePrefix`, which no backup has), and the catch-up takes it for an answer.
- **Test.** `TestACatchUpNeitherLiftsNorListsWhatAPersonHasClosedAgain`.
- **Cost.** One key for each. Like any change to the permissions, it makes a later catch-up one that only restricts.
