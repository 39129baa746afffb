# pdf-struck-clause-is-served

- **Found by** an independent check of imports, run by a model.
- **How it showed.** A clause that a viewer's pen or line, or a line with a gradient, strikes out was served.
- **Cause.** Only the page's own level paths counted as strikes.
- **Fix.** Within an annotation, a gradient or a freehand path, a word is doubtful if the page without its text shows a thin line through two letters in a row.
  PDFium draws no line annotation that lacks a stored look, so its points count too.
- **Test.** `TestPDFDoubtsWordsThatAnyKindOfLineCrosses`, which also keeps underlined, framed and highlighted words.
