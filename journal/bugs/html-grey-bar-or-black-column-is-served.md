# Text under a grey bar or in a black column was served

- **Found by** an independent check of file readers and search, which a model ran.
- **It showed** as a name that was served though a browser shows only a bar.
- **Cause.** A generated box covered only if it was nearly black, `currentcolor` was unknown, and a cell had no ground from its column.
- **Fix.** An empty, plain box covers if it just fills its positioned parent, or is dark grey and the size of some words. One with a mask, a transform or a blend, or beside positioned text, is taken for decoration. Calling more greys dark would have closed the text beside ordinary menus. A cell has its column's ground, under its row's.
- **Test.** `TestHTMLTellsABarOfAnyColourFromDecoration`, `TestAnHTMLCellHasItsColumnsGround`.
- **Cost.** Such pages get a warning.
