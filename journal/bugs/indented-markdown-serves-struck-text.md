# Struck text was served from indented Markdown

- **Found by** an independent check of the connectors, which a model ran.
- **It showed** in a footnote's second paragraph, and in an admonition.
- **Cause.** CommonMark takes those for code, in which nothing hides.
- **Fix.** Indented code is read as prose too, and what that would hide is doubtful.
- **Test.** `TestIndentedMarkdownMayBeProse`.
- **Cost.** Real indented code loses such lines, with a warning. Fenced code does not.
