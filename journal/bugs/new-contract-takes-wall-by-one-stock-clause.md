# A new contract takes a wall by one stock clause

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** in 3 of 101 new real contracts, on a night when 80 walled ones of 380 were deleted and 80 renamed. Two shared one sentence with a deleted one, and the third six. The import named them.
- **Cause.** A sentence that leaves one file and enters another counts as moved, unless enough unrelated files show it to be boilerplate. A clause that really moves looks the same.
- **Tried.** Asking for several sentences of a deleted file. A clause that had really moved then lost its wall, in `TestTheLastClauseOfAMostlyRetractedFileBringsItsWallUnlessAStrangerHasIt`.
- **Open.** The script `new-contract-takes-wall-by-one-stock-clause` shows it.
