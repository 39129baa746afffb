# A merge by `text_from` took an open folder

- **Found by** an independent check of the fixes to parents, which a model ran.
- **It showed** when a feed's document named a leaflet in `moved_from` and advice in `text_from`. All staff read it.
- **Cause.** Only `moved_from` was counted, so the link passed for an exact rename.
- **Fix.** Any other giver makes the link a guess.
- **Test.** `TestMovedFromCarriesAFolderOnlyToTheSameDocument`.
- **Cost.** Such a document lies in no folder until its feed places it.
