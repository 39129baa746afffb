# A renamed form letter shed its restrictions

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when a walled refusal was renamed with another date at its foot.
- **Cause.** Its body was in 16 alike files, and its address in the claim's other letters, so no sentence was followed.
- **Fix.** Whole files are compared. One that keeps a letter's particulars is that letter (`kinshipOf`). See [alike files](../alike-files.md).
- **Test.** `TestRestrictionsFollowAFileAmongAlikeOnes`.
- **Cost.** A second letter on one form to the same customer passes for a copy of the first.
