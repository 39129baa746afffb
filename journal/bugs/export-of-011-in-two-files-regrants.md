# export-of-011-in-two-files-regrants

- **Found by** an independent check of upgrades, which a model ran.
- **How it showed.** A copy of one file that was replaced under 0.1.1, synced beside a newer second file, granted again.
- **Cause.** Digests were rebuilt only for the source's whole state. The history doesn't say which file had a row.
- **Fix.** Each file is compared with the history by its rows. It is stale if it would bring back what its source has ended, and all its rows had been in force by some time before that, in a state that has no digest. A source's only file must also lack no grant of that state, unless it may be cut short. No digests are rebuilt any more.
- **Test.** `TestAReplacedFileIsStaleWhicheverReleaseReplacedIt`.
- **Cost.** For 30 days after the upgrade, a changed file that opens access has the history read, and an import reads the rules. A file whose only news is a return or a resumption may need `--as-of`. **Not covered:** a key without the scope `audit`, for which it warns; a copy with a grant that was held back for all of the 30 days and has left the source since.
