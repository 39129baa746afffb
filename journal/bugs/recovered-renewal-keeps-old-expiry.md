# A renewal that catch-up recovered kept the old expiry

- **Found by** an independent check of the fixes to catch-up, which a model ran.
- **It showed** as "Recovered 1 documents", exit 0, and a policy that nobody could read.
- **Cause.** Merging takes the earlier expiry, and recovery undid only the withdrawal.
- **Fix.** A recovered version has the survivor's expiry. Recovery happens only where that survivor is whole and nobody has written here.
- **Test.** `TestARecoveredVersionIsAsTheOldClusterServedIt`.
- **Cost.** None.
