# export-replaced-before-upgrade-regrants

- **Found by** the journal's own list of limits; a model wrote and ran the script.
- **How it showed.** After an upgrade from 0.1.1, a fresh copy of a replaced export granted again.
- **Cause.** That release kept no digests of files.
- **Fix.** The load is compared with 30 days of recorded changes (`export-of-011-in-two-files-regrants.md`, which has the cost). Holding back every row that was once removed would have refused honest rehires.
- **Test.** `TestAFileThatWasReplacedUnderRelease011IsStale`.
