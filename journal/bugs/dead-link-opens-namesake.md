# dead-link-opens-namesake

- **Found by** a check of the fixes to links and claims, which a model ran.
- **How it showed.** Filing a deleted file's first id moved an unrelated file that had taken its last.
- **Cause.** Nothing ended the links into a deleted file's id.
- **Fix.** The import ends them, by a copy of the id to itself with `refilled`, if the new file has none of the old text.
- **Test.** `TestAClosingOfAnOldIDReachesItsFilesPlacesAndNoOther`, `TestADeletedFilesEarlierIDReachesItsNameOnlyIfItsTextReturns`.
- **Cost.** A file that returns wholly rewritten isn't reached through its earlier ids.
