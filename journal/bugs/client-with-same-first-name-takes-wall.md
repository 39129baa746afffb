# A new client's letter takes the wall of a deleted one whose client had the same first name

Under [the four rules](../traces.md) the file is still closed, but listed, and one release serves it for good. `TestAnInnocentFileIsListedAndServedForGoodAfterOneRelease` replaces the script. The rest describes the importer of 0.2.0.

- **Found by** an independent check of the last changes for drafts and letters, which a model ran.
- **It showed** when the walled claims/john-smith/offer.md, one of eight, was deleted, and claims/john-baker/offer.md came an import later, with his name and other sums.
  Peter Baker's is served. The import lists it. 0.1.2 has it too.
- **Cause.** Probably `sharesOwn` in `contrastOf`: one path word that no peer has counts as the same party, though each path has a surname that the other lacks.
- **Why likeness could not mend it.** Don't count a shared word if the same part of the path also differs in a name that the new text has.
