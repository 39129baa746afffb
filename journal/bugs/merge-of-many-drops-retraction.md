# A merge of over 100 files dropped retractions

- **Found by** the check of imports, which a model ran.
- **It showed** when the 111th file's retracted clause was served.
- **Cause.** Sources past 100 were dropped in silence.
- **Fix.** The limit is 10,000. Past it only restricted sources count, and then the import is refused. See [the options](../links-between-files.md).
- **Test.** `TestAMergeOfManyFilesKeepsEveryRetraction`.
- **Cost.** None.
