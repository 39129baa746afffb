# A deleted letter walled the files with its footer

- **Found by:** An independent check of the fixes to moved clauses, which a model ran.
- **It showed:** Thirty public files got the wall of a letter whose footer they had, when that was deleted or got a new footer.
- **Cause.** [A paste and a later cut](clause-moved-to-three-files-sheds-wall.md) counted as a move, however many files had the sentence, and even if the cut was a deletion.
- **Fix.** They count only below 16 files, and only if the giver isn't deleted along with text of its own.
- **Test.** `TestAFooterThatLaterFilesHaveTooBringsThemNoWall`.
- **Cost.** In those two cases a clause that three or more files have copied is boilerplate again, as in 0.1.2, and the import warns of it.
  A walled letter that drops a footer which fewer than 16 later files have still walls them, and lists them.
