# export-replaced-before-upgrade-regrants

- **Found by** the journal's own list of limits; a model wrote and ran the script.
- **How it showed.** After an upgrade from 0.1.1, a fresh copy of a replaced export granted again.
- **Cause.** That release kept no digests of files.
- **Fix.** A digest is a sum over rows, so the source's next load undoes 30 days of recorded changes to get those of its earlier states. Holding back every row that was once removed would have refused honest rehires.
- **Test.** `TestAFileThatWasReplacedUnderRelease011IsStale`.
- **Cost.** That load reads the history once. **Not covered:** a key without the scope `audit`, for which it warns; a file with rows that store nothing, or that was one of several in its sync; a source that 0.1.2 has synced.
