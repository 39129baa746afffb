# A clause that was cut and pasted shed its restrictions

- **Found by** the check of imports, which a model ran.
- **It showed** when a retracted clause and a walled paragraph were pasted into an open file, and served.
- **Cause.** Transfers were recorded, but followed only if the text came back.
- **Fix.** Any sentence that leaves one file for another links them, in one import or over several. See [the options](../links-between-files.md).
- **Test.** `TestRestrictionsFollowEverySentenceThatMoves`.
- **Cost.** Files that share a rare sentence by chance can be restricted; the import names them.
