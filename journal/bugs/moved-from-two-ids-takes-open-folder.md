# moved-from-two-ids-takes-open-folder

- **Found by** a check of the fixes to links and claims, which a model ran.
- **How it showed.** A document with two earlier ids got the folder of the last.
- **Cause.** Both links were exact.
- **Fix.** The importer and the store each take several earlier ids for a merge. Only a feed that placed every part may place it.
- **Test.** `TestMovedFromCarriesAFolderOnlyToTheSameDocument`, `TestNoLinkShowsTextToAnotherFoldersReaders`, `TestAFeedPlacesAMergedDocumentOnlyIfItPlacedEveryPart`.
- **Cost.** Parts with different placers need a person.
