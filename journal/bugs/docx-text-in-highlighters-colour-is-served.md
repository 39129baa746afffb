# Text in its highlighter's colour was served

- **Found by** an independent check of file readers and search, which a model ran.
- **It showed** as a name that was served from under a grey, green or dark yellow highlighter.
- **Cause.** The highlighters' names were read as those of CSS.
- **Fix.** Today's reading has Word's colours for them.
- **Test.** `TestWordKnowsEachHighlighter`.
- **Cost.** None.
