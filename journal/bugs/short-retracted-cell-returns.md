# A short retracted cell returned

- **Found by:** An independent check of the fixes to fingerprints, which a model ran.
- **It showed:** Once another cell of a retracted row changed, its remark was served, if that was one word or a name, or only a space parted it from a long label.
- **Cause.** Such a cell had no mark, and a label could have only four words.
- **Fix.** Every cell that is too short for a mark of its own is marked with its row's key, in a new kind of mark. Figures, stock answers, and names and
  words that a served row has are left out. A name and its verb begin a remark unless the word before leads on to them.
- **Test.** `TestAShortCellIsFoundInItsOwnRowAndNoOther`, `TestAClauseIsKnownWhateverStandsBesideIt`, and `TestASentenceWithANameInItCanBeCorrected`.
- **Cost.** A corrected row is held back if it keeps its key and such a cell, since nothing tells which cell was at fault. The guess at grammar knows
  only English. Of 13,394 real sentences that were retracted and then had one word changed, 24% are held back for an unchanged part, against 22%.
