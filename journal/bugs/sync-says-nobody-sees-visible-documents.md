# sync-says-nobody-sees-visible-documents

**Found by** a model.

**How it showed.** Each sync that added a document said that nobody sees one without a viewer, though all had theirs.

**Cause.** The line was printed whenever the command had read no permissions.

**Fix.** The load looks at the first 1,000 documents that it has added, and names one that has no viewer.

**Test.** `TestALoadSaysThatNobodySeesADocumentOnlyIfSo`.
