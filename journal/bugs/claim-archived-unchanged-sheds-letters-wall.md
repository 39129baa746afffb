# An archived letter shed its wall

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when a claim was moved to another imported folder, and the two were imported in turn.
- **Cause.** The first import guessed that the letter had moved to another claim's, and the second took that as settled.
- **Fix.** A document whose move was guessed is still compared with arrivals (`wasGuessed`). See [alike files](../alike-files.md).
- **Test.** `TestRestrictionsFollowAFileAmongAlikeOnes`.
- **Cost.** With only two letters on a form, the other still takes the wall, since they can't be told from a file and its edited copy.
