# A Markdown table was cut within a row

- **Found by** the check of file readers, which a model ran.
- **It showed** as an excluded peril in the first column of a chunk.
- **Cause.** Full stops were preferred to the ends of lines.
- **Fix.** A table is cut between rows, and a long row keeps its columns. See [the options](../what-a-reader-sees.md).
- **Test.** `TestAMarkdownTableIsCutBetweenRows`.
- **Cost.** Files with long tables get a new version.
