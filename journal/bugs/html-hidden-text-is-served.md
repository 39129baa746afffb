# html-hidden-text-is-served

- **Found by** an independent check of imports, run by a model.
- **How it showed.** Text that `calc()`, a gradient, a mask, a pale box or an item of a grid hides or strikes out was served, with no warning.
- **Cause.** A value that the reader couldn't evaluate counted as harmless.
- **Fix.** Such a value, in a property that can hide, makes the text doubtful (`htmlunknown.go`). Any colour of a gradient may lie behind any letter, and a box
  covers whatever its colour. Frameworks write ordinary margins and sizes as formulas, so plain arithmetic is done, in one place.
- **Test.** `TestHTMLLeavesOutWhatAFormulaHides`, `TestHTMLDoubtsTextUnderAStyleThatItCannotEvaluate`, `TestHTMLKeepsOrdinaryFormulasGradientsAndGrids`. 256
  pages of software manuals gave as much text as before.
- **What failed.** Doubting every colour of every layer lost text whose border or underline is a gradient.
