# A reinstatement that catch-up recovered was undone by the next load

- **Found by** an independent check of the fixes to catch-up, which a model ran.
- **It showed** as a clause that was served after the catch-up, and held back at its document's next edit.
- **Cause.** The backup's marks were merged in, though the old cluster had lifted them.
- **Fix.** A recovered version without retracted chunks counts as put with `reinstate`, so the next put lifts the marks of what it serves.
- **Test.** `TestARecoveredVersionIsAsTheOldClusterServedIt`.
- **Cost.** If the version also has retracted chunks, the clause is still held back at the next edit, and the load names it.
