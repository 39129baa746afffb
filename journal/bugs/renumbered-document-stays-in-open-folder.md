# renumbered-document-stays-in-open-folder

- **Found by** a check of the fixes to links and claims, which a model ran.
- **How it showed.** A feed renumbered a document and filed it in a closed folder. It stayed in the open one.
- **Cause.** A carried parent was never handed back under `keep_pins`, which every import has.
- **Fix.** Its feed takes it back in any load. A person's word is carried as held moves.
- **Test.** `TestARenamedFileLiesWhereItWouldHaveOrNowhere`, `TestAFeedRenumbersAndRefilesADocumentInOneImport`.
- **Cost.** None.
