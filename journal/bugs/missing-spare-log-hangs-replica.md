# A replica hung if its spare logs were deleted

- **Found by** the check of the stores, which a model ran.
- **It showed** as a store that took no revocations after a cleaning job had run on each host.
- **Cause.** The rename of a missing spare was taken for a failing disk, and tried for ever.
- **Fix.** A new file is made in its place.
- **Test.** `TestASpareLogThatIsGoneIsMadeAnew`.
- **Cost.** None.
