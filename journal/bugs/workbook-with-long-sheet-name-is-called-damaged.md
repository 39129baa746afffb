# workbook-with-long-sheet-name-is-called-damaged

**Found by** a model.

**How it showed.** A workbook was refused as damaged because a sheet's name had 37 letters.

**Cause.** The library finds a sheet only by a name that Excel would allow.

**Fix.** The library is given a copy whose sheets are numbered.

**Test.** `TestACellIsReadAsItIsShown`.
