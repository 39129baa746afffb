# A new contract takes a wall by one stock clause

Under [the four rules](../traces.md) the file is still closed, but listed, and one release serves it for good. `TestAnInnocentFileIsListedAndServedForGoodAfterOneRelease` replaces the script. The rest describes the importer of 0.2.0.

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** in 3 of 101 new real contracts, on a night when 80 walled ones of 380 were deleted and 80 renamed. Two shared one sentence with a deleted one, and the third six. The import named them.
- **Cause.** A sentence that leaves one file and enters another counts as moved, unless enough unrelated files show it to be boilerplate. A clause that really moves looks the same.
- **Tried.** Asking for several sentences of a deleted file. A clause that had really moved then lost its wall, in `TestTheLastClauseOfAMostlyRetractedFileBringsItsWallUnlessAStrangerHasIt`.
- **Why likeness could not mend it.** The script `new-contract-takes-wall-by-one-stock-clause` shows it.
