# cut-level-opens-document

- **Found by** a check of the fixes to links and claims, which a model ran.
- **How it showed.** A cut turned the level 12 into 1, and the document's new parent was loaded.
- **Cause.** Only a last cell that is a name was doubted.
- **Fix.** No new row grants what lies under a level that ends a file, and the load warns.
- **Test.** `TestNothingNewIsGrantedUnderALevelThatMayBeCut`.
- **Cost.** Such a file needs its last line ended.
