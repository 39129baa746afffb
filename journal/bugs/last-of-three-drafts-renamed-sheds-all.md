# The last of three drafts shed its restrictions when renamed

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when a walled draft got another sum and another name between two imports.
- **Cause.** Any other file that was nearly as alike made the match a template's.
- **Fix.** A file that passes for the next draft takes over from the one that has just gone (`kinshipByPlace`). See [alike files](../alike-files.md).
- **Test.** `TestRestrictionsFollowAFileAmongAlikeOnes`.
- **Cost.** Among fewer than 16 letters that differ in a sentence or two, a new one takes the restrictions of one that is deleted on the same night.
