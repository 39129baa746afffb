# A cell of two words returned in its own row

- **Found by:** An independent check of the fixes to fingerprints, which a model ran.
- **It showed:** A retracted flag was served if it was the first cell, came after a full stop, or its row followed others without outer bars.
- **Cause.** A row was taken to be a sentence, so its first cell depended on the full stops and bars around it.
- **Fix.** A row is a line. Its key and its [short cell](short-retracted-cell-returns.md) are found in any columns. A first cell of two words is marked by itself.
- **Test.** `TestAShortCellIsFoundInItsOwnRowAndNoOther`, `TestAShortCellIsFoundAsTheKeyOrUnderANewNumber`.
- **Cost.** A category of two words in the first cell holds back later rows that begin with it, unless a served row did.
