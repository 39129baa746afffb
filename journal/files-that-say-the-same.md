# Never serving a file as saying something else

## The problem

The first readers were built not to serve hidden text. An outside check showed the other half: they served shown text wrongly, with exit 0.
An excluded peril stood under "Covered", a minus vanished, a third became "13", two columns were read across, and a stamped scan passed for text.
Each had one cause: whatever a reader didn't know, it passed over in silence.

## Unknown closes

The Word reader now lists what it knows, and anything else leaves `[…]` and a doubt. So do unknown annotations and characters in a PDF.
HTML is the exception, since its standard says that an unknown element shows its text. The gap matters as much as the warning:
"less 15%" without its sign is a true-looking sentence, and "less […]15%" is not.

No Go library was tried for PDF layout or Word's fields, since I know of none. PDFium reads forms, by flattening them into the page. Reading a field's
value was simpler, but it would have served hidden and covered fields, and "1200.5" for "$1,200.50". Where value and look disagree, the answer is left out.

Encodings are no longer guessed. A legacy declaration can still lie, since every byte means something in Windows-1252. So a word that is valid UTF-8
in such a page spoils its paragraph. Without that, one stray byte would still garble a page that is UTF-8 and declares Latin-1.

## Reading better must not undo a retraction

A mark is a digest of exact wording. With the new readers and nothing else, 12 of the 18 retracted passages in `e2e/testdata/reread` came back.

| option | verdict |
| --- | --- |
| More tolerant matching | Not possible against digests, where letters are added ("Declined"), reordered (columns) or all replaced (encodings) |
| Refuse whatever would read differently | Safe, but no form, symbol or numbered clause would ever be served |
| Hold back all new text in a document with an old mark that isn't found | A mark is also not found once the file is corrected, so every later edit would be held |
| **Read each file both ways, and hold back what took a marked passage's place** | Chosen, at d041c9f. Nothing is stored, and no migration is needed |

The price is about 300 frozen lines, and up to twice the text in a load's request. The two readings share the parsing and the drawing.
The frozen one equalled c850a07's, byte for byte, on 143 real PDF and HTML files. It is used only for marks that the new reading doesn't account
for, or else a new retraction would hold back its neighbours wherever chunks had shifted. A later change of wording has the same problem with today's marks.

I first forgot renames. A page in KOI8-R shares no word with its garbled self, so renamed at the upgrade it was a new file, and its retracted
paragraph was served. The importer now knows a file by its earlier reading if a record has exactly that text. One that is renamed, edited and wholly re-read at once is still missed.

## A PDF's layout

Sorting words by position would have broken the files that are drawn in the right order, which most are. So the order of drawing is kept, except where
things stand side by side. Those become columns if they are running text, and otherwise rows. What went wrong, each found on real files:

- I took a wide space for a gutter. Spaces around monospaced words made a table of a sentence in a Debian manual, and scrambled it.
  A gutter now needs a rule, two lines, or much more width. That manual's 26,874 words are in the same order as before.
- I compared a space with the line's typical one. In a table's row most spaces are gutters, so two columns fused.
- I assumed that PDFium draws form fields with the other annotations. It doesn't, so every answer looked hidden.
- A line that strikes out a digit looked like a drawn minus before the next.

A table that is drawn from the bottom up still loses its empty cells.

Of 114 TeX manuals, 56 now warn of a symbol. In those that I looked at, the old text was indeed wrong: "hcommandi" for ⟨command⟩, and "P" for ∑.
Three warn of columns, and three of drawn signs. Of the HTML manuals that I tried, none has a new warning.
