# A draft that returned with a new date shed its wall

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when the oldest dated draft was deleted, and came back after an import with the newest date and all other figures.
- **Cause.** A distant place in a series passed for evidence of another letter (`areFarApart`), and `takesPlace` covered only one import.
- **Fix.** A vanished file that none has replaced goes to the first alike one whose path has the same names (`mayReturnAs`).
  That move is recorded, so it closes no later ones.
- **Test.** `TestOnlyTheFirstDraftAfterAGapTakesTheRestrictions`.
- **Cost.** The next report of a series takes the restrictions of one that was deleted earlier, however long ago.
- **Left.** It doesn't apply once three alike files are missing, or each old letter that was cleared out would close a new one.
