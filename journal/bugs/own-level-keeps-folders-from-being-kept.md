# own-level-keeps-folders-from-being-kept

- **Found by** an independent check of sources and lifts, which a model ran.
- **How it showed.** A document left a folder while a feed gave it a higher level, and lifting that left it with none.
- **Cause.** A folder's level was kept only if it was above the document's own.
- **Fix.** It is kept beneath the own one, as the moving feed's. Once a lift has uncovered it, that feed's next sync lists it.
- **Test.** `TestAFoldersLevelIsKeptBeneathADocumentsOwn`.
- **Cost.** Such a document takes a second lift. If the feed only imports, the level isn't listed, and a person lowers it. Listing it on being uncovered was tried: `lift --all` then left rows listed (`TestNoLoadUndoesARestriction`).
