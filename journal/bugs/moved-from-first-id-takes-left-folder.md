# Naming only a first id brought back a folder that the document had left

- **Found by** an independent check of the fixes to parents, which a model ran.
- **It showed** when a document went from an open folder to a closed one under a new id, and its third id named only the first.
- **Cause.** The link was exact though the first id had moved elsewhere.
- **Fix.** A link from an id that has moved to another document is a guess.
- **Test.** `TestNamingOnlyAFirstIDBringsBackNoFolderThatTheDocumentHasLeft`.
- **Cost.** Such a document lies in no folder until its feed places it.
