# An old id that was first loaded with its host closed the host

- **Found by:** An independent check of the fixes to feeds' merges and dates, which a model ran.
- **It showed:** One import brought a note, its row, and a handbook of the same folder that named it in `moved_from`. Nobody could read the handbook.
- **Cause.** The two ids' readers were compared before the import had written the note's rows.
- **Fix.** The rows of such an id are written first among the grants, and the comparison follows, before the host gets its new text.
- **Test.** `TestAnOldIDThatIsFirstLoadedWithItsHostCountsWithItsRows`.
- **Cost.** Two more writes in such an import. The host still loses, as a listed guess, the readers that the old id gets only from a folder or
  group row of the same import, and those that a newcomer lacks which takes an id that the host has always named.
