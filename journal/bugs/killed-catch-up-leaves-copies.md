# A killed catch-up left its copies of the stores behind

- **Found by:** An independent check of catch-up, which a model ran.
- **It showed:** A folder `picket-catch-up-*` stayed in the temporary directory.
- **Cause.** Only the run that made it removed it.
- **Fix.** Each run locks a file in its folder, and removes the folders whose locks are free.
- **Test.** `TestACatchUpRemovesTheScratchOfAKilledOneButNotOfARunningOne`.
- **Cost.** The folder stays until the next run. Those of earlier releases have no lock, and are left.
