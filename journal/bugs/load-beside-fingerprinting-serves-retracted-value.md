# load-beside-fingerprinting-serves-retracted-value

**Found by** an independent check, which a model ran.

**How it showed.** A load that was planned during a debt, and committed after its payment, served a retracted sentence as metadata.

**Cause.** Only a put with `reinstate` told the store which debts it had seen.

**Fix.** Every screened put does, and counts those of the documents that it inherits from. The store sends it back if one has been paid.

**Test.** `TestALoadIsPlannedAgainIfADebtIsPaidBeforeItCommits`.

**Cost.** Such a load is planned twice.
