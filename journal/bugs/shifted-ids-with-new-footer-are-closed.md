# Shifted ids with a new footer were closed

- **Found by:** An independent check of the fixes to feeds' moves, which a model ran.
- **It showed:** A feed moved a to b and b to c, and gave each a footer. c had only open text, and lost the readers that a lacked.
- **Cause.** Any sentence that b and c both gained made the moves a chain.
- **Fix.** Only a's sentences count, unless b has too few of them to tell.
- **Test.** `TestMergesThatFollowEachOtherInOneImportOpenNothing`.
- **Cost.** If a can't be read, the footer may be a's, and c's readers are still compared with a's.
