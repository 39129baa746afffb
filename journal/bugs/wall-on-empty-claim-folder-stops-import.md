# wall-on-empty-claim-folder-stops-import

**Found by** a model.

**How it showed.** A wall on a claim's folder that was still empty was taken for misspelt, and no document was loaded.

**Cause.** Only folders with files were filed under their parents.

**Fix.** So is any folder on disk that one of the import's rows names.

**Test.** `TestAWallMayNameAFolderThatIsStillEmpty`.
