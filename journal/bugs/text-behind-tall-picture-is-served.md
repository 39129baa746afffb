# Text was served from behind a tall picture, and from under a distant box

- **Found by** an independent check of the file readers, which a model ran.
- **It showed** as a name served, with no warning, from behind a Word picture 40 points tall, and from under a black HTML box in another element.
- **Cause.** Word's pictures and pale text boxes counted as covers only if they were strips on a first line. HTML's boxes counted only for their siblings.
- **Fix.** Every opaque shape in front of Word's text has one rule, `reachOf`, and the rule for strips is gone. A short paragraph is spared by a shape to its right only if nothing can move it from the left margin. In HTML a dark, empty box may cover whatever its positioned ancestor, or the page, holds.
- **Test.** `TestWordLeavesOutWhatAnyPictureInFrontMayCover`, `TestAnHTMLBoxCoversWithinWhatPlacesIt`. One row of `TestWordTellsDecorationFromACover` expected the bug; its picture now lies beside the text.
- **Cost.** A signature or logo that floats over the text's column costs the paragraphs that it may reach, with a warning. Nothing is laid out, so a box of text behind another shape is still served.
