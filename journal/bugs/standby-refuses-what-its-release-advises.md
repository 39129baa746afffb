# A standby refused what its release advised

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as a catch-up and a revocation that were both refused.
- **Cause.** The advice was a restore's, and left out how to end a standby.
- **Fix.** It names that command.
- **Test.** `TestACatchUpClosesNoGapOnceTheOldClusterHasRunOn`.
