# A renamed and mostly rewritten file lost its restrictions

- **Found by** a check of the journal's own list of gaps, which a model ran.
- **It showed** when the walled user read a retracted clause that was unchanged.
- **Cause.** A move needed a third of the text.
- **Fix.** One surviving sentence of its own links the two. See [the options](../links-between-files.md).
- **Test.** `TestRestrictionsFollowEverySentenceThatMoves`.
- **Cost.** Files that share a rare sentence by chance can be restricted; the import names them.
