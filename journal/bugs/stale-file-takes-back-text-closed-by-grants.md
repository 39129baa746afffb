# A stale file took back text that only grants had closed

- **Found by** the work on [a stale file with another host's text](stale-file-brings-back-other-hosts-text.md), which a model did.
- **It showed** when a paragraph had moved from the handbook to legal's file, and the old handbook was restored. Its readers read the paragraph.
- **Cause.** A link between the two excused the stale file, and a link carries walls but compares no grants.
- **Fix.** A stale file that regains text which was cut out of it, and which the giver keeps, loses the readers that the giver lacks, as the host of a feed's merge does, before it is put.
  The copy has `anew` without `named`, so the store doesn't go on to treat the two as a feed's ids.
  Refusing every such file was tried, and stops imports that would add no reader.
- **Test.** `TestAStaleFileGivesTheTextThatItTakesBackNoMoreReaders`, which cuts the import off at each write.
- **Left.** A whole file that was moved or merged, and comes back as it left, is not compared. Nor is a clause that leaves the giver in the same import.
  Comparing those [hid files that people had moved](draft-moved-over-old-edition-is-hidden.md) or [undeleted](undeleted-file-with-private-copy-is-hidden.md).
