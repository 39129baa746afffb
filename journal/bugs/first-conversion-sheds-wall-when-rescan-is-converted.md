# A first conversion shed its wall when a new scan was converted

- **Found by** an independent check of files without text, which a model ran.
- **It showed** when a walled scan was converted elsewhere in its claim, and overwritten by another, which was then converted in place.
- **Cause.** The new scan took over the heir, and its own conversion was taken to show that it had no other.
- **Fix.** Heirs that a scan takes over are kept apart, and inherit however the last scan goes.
- **Test.** `TestACommonNameTellsWithinItsOwnClaim`.
- **Cost.** An [unrelated namesake](new-report-takes-wall-of-scan-in-its-claim.md) is closed and listed after the same steps.
- **Not mended.** An unrelated text that takes the scan's stem in its folder still passes for its conversion.
