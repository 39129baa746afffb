# docx-set-and-ask-fields-are-served

- **Found by** an independent check of clients and imports, run by a model.
- **How it showed.** The values of `SET` and `ASK` fields were served, and so was black text in a box of the theme's black.
- **Cause.** Every field's result counted as shown, and a theme's colours were unknown.
- **Fix.** Those two fields show nothing. A shape's fill is looked up in the file's theme, or by its name. The older readings, by which retracted text is known,
  stay as they were.
- **Test.** `TestWordLeavesOutTheValuesThatFieldsOnlyKeep`, `TestWordKnowsAShapesFillByAnyName`.
