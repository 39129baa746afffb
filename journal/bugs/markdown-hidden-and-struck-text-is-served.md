# Markdown served struck and hidden text

- **Found by** the check of file readers, which a model ran.
- **It showed** as text in `~~`, `<del>`, `<div hidden>` and `<script>` that a search found.
- **Cause.** Only comments and front matter were dropped.
- **Fix.** Struck text is dropped, and the reader of HTML judges the file's tags. See [the options](../what-a-reader-sees.md).
- **Test.** `TestMarkdownServesOnlyWhatIsShown`.
- **Cost.** A file with `<` or `~` is parsed once more. A sentence with a pair of single tildes is left out.
