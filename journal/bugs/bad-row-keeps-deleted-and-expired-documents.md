# bad-row-keeps-deleted-and-expired-documents

- **Found by** an independent check of imports, which a model ran.
- **How it showed.** Beside one unreadable row of permissions, a deleted file and a lapsed policy were served on.
- **Cause.** The import ended before it read its documents.
- **Fix.** A bad row is dealt with where a misspelt name is: after the withdrawals, and before the expiries. So is a row that makes a cycle with the source's stored folders, which used to close nothing.
- **Test.** `TestABadRowLeavesNoDocumentThatItsTwinEnds`.
- **Cost.** A file that has moved is served nowhere until the row is mended. An import that also has a bad document writes nothing, like its twin. An edited document keeps its stored text, since none is loaded.
