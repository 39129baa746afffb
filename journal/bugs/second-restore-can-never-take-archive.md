# A second restore could never take the archive

- **Found by** an independent check of the fence's fixes, run by a model.
- **It showed** after a released cluster was lost before `archive start`.
- **Cause.** The new refusal left only `--no-fence`, which claims nothing.
- **Fix.** `release --owner-off` affirms that the first is off, and claims it.
- **Test.** `TestAHandOverWaitsForContentThatTheArchiveLacks`.
