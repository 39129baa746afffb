# One file stopped an import

- **Found by** the check of file readers, which a model ran.
- **It showed** as a deleted file that stayed served beside a page with 600 open tags.
- **Cause.** Only three kinds of error were passed over.
- **Fix.** Any error of one document file names it and leaves the rest to load. Word's parts are found in any case, and its page count is optional. The deep page is still not read. See [the options](../what-a-reader-sees.md).
- **Test.** `TestAFileThatCannotBeReadStopsNoOtherWork`, `TestAWordFileIsReadWhateverItsPartsAreCalled`.
- **Cost.** A file that becomes unreadable isn't served until it is mended.
