# The oldest draft shed its wall with a new date

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when it got other figures and the newest date in one step.
- **Cause.** A distant place in a series passed for evidence of another letter.
- **Fix.** Not when one file goes and one comes to its folder (`takesPlace`). See [alike files](../alike-files.md).
- **Test.** `TestADraftKeepsItsRestrictionsAsItTakesTheNewestPlace`.
- **Cost.** [The newest report may take the wall of the oldest](newest-report-takes-deleted-oldests-wall.md).
