# A short cell that moves alone sheds its wall

Mended.

- **Found by** work on [clauses beside cells](clause-beside-wordier-cell-sheds-restrictions.md), which a model did.
- **It showed** when a cell of five words with no full stop was cut from a walled file, and pasted into a row of another.
- **Cause.** Such a cell links no files.
- **Why it stayed.** "Awaiting loss adjuster report" leaves one register and enters another on any honest night, with the same lengths and times.
  Only the meaning differs, so whatever walls the one walls the other. No other rule was tried.
- **Fix.** Each cell of 12 letters is a trace, and such a move is a question. [Real histories](../rates-of-questions.md) show what that costs.
- **Test.** `TestAShortCellThatMovesAloneBringsItsWall`.
