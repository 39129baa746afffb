# A split of a third draft shed its restrictions

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when the last of three walled drafts was split word for word.
- **Cause.** The part without the draft's own sentence had only what the other drafts had, which was boilerplate.
- **Fix.** Text that a file has just lost goes to the arrivals that add least to it, however many alike files keep it (`breakTies`). See [alike files](../alike-files.md).
- **Test.** `TestRestrictionsFollowAFileAmongAlikeOnes`.
- **Cost.** A blank form that arrives as a restricted letter is deleted takes its restrictions.
