# A stale file took back text that only grants had closed

- **Found by** the work on [a stale file with another host's text](stale-file-brings-back-other-hosts-text.md), which a model did.
- **It showed** when a paragraph had moved from the handbook to legal's file, and the old handbook was restored. Its readers read the paragraph.
- **Cause.** A link between the two excused the stale file, and a link carries walls but compares no grants.
- **Fix.** A stale file that gains text over a link loses the readers that the giver lacks, as the host of a feed's merge does, before it is put.
  The copy has `anew` without `named`, so the store doesn't go on to treat the two as a feed's ids.
  Refusing every such file was tried, and stops imports that would add no reader.
- **Test.** `TestAStaleFileGivesTheTextThatItTakesBackNoMoreReaders`, which cuts the import off at each write.
- **Cost.** A file or folder that is moved back on purpose can't be told from a stale copy. If that adds readers, it needs `--as-of now`, or `picket lift` for each file afterwards.
