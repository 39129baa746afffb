# overtaken-import-still-grants

- **Found by** the journal's own list of limits; a model wrote and ran the script.
- **How it showed.** Monday's stalled import granted after Tuesday's had run.
- **Cause.** Only a sync stopped an import's grants.
- **Fix.** The next edition of the same export does too. Imports of unrelated files still run side by side.
- **Test.** `TestNoLaterImportRevivesOneThatWasOvertaken`.
- **Cost.** Two imports of one source that share half their rows can't overlap in time. Up to 64 small keys a source.
