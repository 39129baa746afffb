# conditional-accounting-format-drops-every-cell

**Found by** a model.

**How it showed.** A conditional format that only showed 0 as a dash had every cell of its range left out. No release had this bug.

**Cause.** A format counted as hiding if any of its sections had no digits, whichever section a cell's value takes.

**Fix.** Each cell is judged by its own section, and a dash for 0 hides nothing. Rules come after all cells, so a sheet's numbers are kept while it is read: 24 bytes each, and a map only if such a rule exists.

**Test.** `TestACellIsReadAsItIsShown`.
