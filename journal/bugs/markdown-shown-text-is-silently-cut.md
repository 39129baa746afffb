# Markdown was cut in silence

- **Found by** the check of file readers, which a model ran.
- **It showed** from a `<!--` in a sentence to a diagram's arrow.
- **Cause.** It may be a comment, so it was dropped, but nothing said so.
- **Fix.** It is still left out, and the file is named. See [the options](../what-a-reader-sees.md).
- **Test.** `TestMarkdownNamesWhatItCannotTell`.
- **Cost.** None.
