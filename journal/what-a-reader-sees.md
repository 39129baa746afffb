# What a reader sees

**A PDF's word is seen if drawing it changes the page.** The page is drawn in colour without its text, and then with it.
Text objects that overlap are drawn in turn, so that a label on a black box lends no marks to the name beneath.

| option | outcome |
| --- | --- |
| Test contrast only in the middle of a letter | Kept for OCR, whose letters aren't drawn. It can't tell a picture or a label from the word beneath |
| Follow the order of drawing, and find opaque objects | Not built. It needs clips, masks and blending, which PDFium already has |
| Measure a mark from its first row to its last | Wrong: a slim box leaves both showing. Rows are counted |
| Doubt any letter that lands between two earlier ones | Wrong: text over a watermark does. It must stand on their line |

**A doubtful word takes its sentence with it,** in every format. A word that is surely covered leaves a gap.

**Word and HTML aren't laid out.** What an opaque shape may reach is left out. Pictures and pale text boxes in front of
Word's text were spared at first, since letterheads and signatures are made of them, and then spared unless they were strips. Both served
covered names, so now every such shape counts, and a logo is spared only by where it lies.

**Markdown keeps its own wording.** Its tags go to the reader of HTML with a number in place of each other part, and the
parts whose numbers aren't shown are dropped. Rendering it to HTML would have reworded every file.

**Retracted text is known by its wording,** so each file is also read as 0.1.2 read it, and the readings are matched by the
words, nodes or lines that they share. Matching them by likeness was rejected, because it can miss. The first end-to-end test
passed without this, since 0.1.1's reading of its files was too like 0.1.2's; its files now differ in their words.

## Cost

A page of a typeset manual took 146 ms of processor time, where it took 75 (108 pages, twice, on a busy machine).

A PDF's line that ends short before a capital keeps its line end, so that a heading isn't part of the sentence below it.
That gives most PDFs one new version.

Of 1,706 Markdown files of Go modules, 17 read differently, most by where a long table is cut, and 2 got a warning. Of 168 pages
of HTML, 1 lost a doubtful sentence. Of 17 PDFs, 15 of them printed by Chromium, 9 got a warning: in the two that were looked at,
one had links too faint to read, and one a link printed under other text.
