# repeat-in-flight-hides-renamed-document-from-everybody

**Found by** a model, which was testing [the rule for moves](../a-move-takes-effect-at-one-point.md).

**How it showed.** A rename into a folder with one more reader was sent twice at once. Both succeeded, and the document was withheld from all. Release 0.4.0 did that less often.

**Cause.** A plan read the moves, and then the records. If the other request committed between them, the move was due and its new id had text, as in a merge.

**Fix.** A plan with due moves reads them again after the records, and starts over if one has been loaded.

**Test.** `TestARenameThatOvertakesItsRepeatIsNoMerge`.
