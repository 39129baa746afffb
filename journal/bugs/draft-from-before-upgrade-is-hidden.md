# A draft from before an upgrade is hidden

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** an independent check of old editions, which a model ran.
- **It showed** when [a form](form-with-filled-placeholder-is-hidden.md) or [a new edition](new-edition-after-archiving-is-hidden.md) was saved under 0.1.2, and came after the upgrade.
- **Cause.** 0.1.2 kept no `History.Since`, so the root seemed to be younger than the file.
- **Fix.** Such a root dates from the earliest replacement that it remembers (`History.Began`), since an import ran then. Files' dates prove no import.
- **Test.** `TestAnUpgradedFolderDatesFromItsEarliestKnownImport`.
- **Why likeness could not mend it.** A draft from before that replacement is closed until it is lifted. Replacements are remembered for 30 days.
