# A fourth draft served a retracted clause

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when a clause was retracted from three drafts, and the last was saved as a fourth with another sum.
- **Cause.** A sentence that two other files had was boilerplate, however alike they were.
- **Fix.** A copy that may be of any of several alike files gets what they all have (`copyAmongAlike`). A copy of a short retracted file that has grown gets its marks too (`matchGrownCopies`). See [alike files](../alike-files.md).
- **Test.** `TestRestrictionsFollowAFileAmongAlikeOnes` and `TestACopyOfAShortRetractedFileThatHasGrownLacksItsText`.
- **Cost.** If all of a form's letters are retracted, or fewer than 16 have all expired or share one expiry, the next letter gets that too.
