# export-of-011-regrants-after-012-sync

- **Found by** an independent check of upgrades, which a model ran.
- **How it showed.** A copy of a file that was replaced under 0.1.1 granted again once 0.1.2 had synced its source.
- **Cause.** A note that had any digest was taken to have them all.
- **Fix.** A note of an earlier format gets `digests_since`: its earliest replacement, or now. So does a source that has rules and no note. For 30 days from then, files are also compared with the history.
- **Test.** `TestAReplacedFileIsStaleWhicheverReleaseReplacedIt`.
- **Cost.** As in `export-of-011-in-two-files-regrants.md`. If 0.1.2 imported for a source before it first synced it, the 30 days may begin at those imports.
