# A flat row was served

- **Found by** the check of file readers, which a model ran.
- **It showed** in a Word table whose row is one point high.
- **Cause.** A row's height was ignored.
- **Fix.** A row of an exact height under 3 points is left out, with a warning. See [the options](../what-a-reader-sees.md).
- **Test.** `TestWordLeavesOutWhatAShapeOrAFlatRowHides`.
- **Cost.** A file is read once more.
