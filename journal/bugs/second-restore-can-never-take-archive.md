# A second restore could never take the archive

- **Found by** a tester of the fence's fixes, which was a model.
- **It showed** after a released cluster was lost before `archive start`.
- **Cause.** The new refusal left only `--no-fence`, which claims nothing.
- **Fix.** `release --owner-off` affirms that the first is off, and claims it.
- **Test.** `TestAHandOverWaitsForContentThatTheArchiveLacks`.
