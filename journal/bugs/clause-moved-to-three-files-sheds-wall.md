# clause-moved-to-three-files-sheds-wall

Found by an independent check of purges and moved clauses, which a model ran.

**How it showed.** A walled paragraph was pasted into three files one night, and cut the next. They got no wall.

**Cause.** The giver and its receivers were four unrelated files, so it was boilerplate.

**Fix.** Receivers don't count when their giver alone loses the sentence and no file gains it. Never counting them was tried, and footers then closed innocent files. So a paste into a further file in the night of the cut still makes it boilerplate, with a warning.

**Test.** `TestAClauseThatIsPastedIntoSeveralFilesAndThenCutBringsItsWall`.

**Cost.** If a walled template alone drops a sentence, the files that were seen to copy it get its wall, and are listed.
