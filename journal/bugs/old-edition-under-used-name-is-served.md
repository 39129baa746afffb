# An old edition under a used name is served

- **Found by** an independent check of the fix to old editions, which a model ran.
- **It showed** when an old handbook was unpacked where an earlier restore had been deleted. It served a paragraph that had moved to a closed folder.
- **Cause.** Only a name with no stored document was checked for an old edition.
- **Fix.** Any vacant name is checked, for the text that has never been under it (`tree/editions.go`).
- **Test.** `TestAnOldEditionUnderAUsedNameIsClosedUnlessItWasServedThere`.
- **Cost.** The same as under a new name. A file that is only back as it was stays served.
