# Text that may be retracted text

Eight open bugs pulled both ways. Five served retracted text, as when "Hollis, open, suspected of staging the fire" came back as "closed". Three held back
corrections, as when the sum after "Acme Ltd." changed. They are one history: a retraction doesn't say which part was its reason, and a later chunk keeps some
parts and changes others. Each earlier fix had moved the line between prose and rows, and made the next bug.

## The rule

Retracted text is parted wherever it might be, and every part that no served chunk has is marked. A chunk with a whole retracted chunk, sentence or cell is held
back until it is reinstated. A chunk with only a part whose bounds are in doubt is held back as a question, and one release serves that chunk for good.
So a wrong guess about bounds can no longer leak. It only decides which command serves the text.

| option | verdict |
| --- | --- |
| More exceptions, for rows that look like prose and prose that looks like rows | Not built. The two can be the same text |
| Ask only where a line is unlike prose: no full stop, or a field of under three words | Not built. "Hollis is suspected of arson, and his claim is open." would still return as "closed" |
| Decide when searching, by whether a plain sentence of the new chunk is a mark | Not built. A retracted sentence with a footnote would be a mere question, which a release of all would serve |
| Give parts in doubt kinds of their own | Not built. Each way of searching would need them, and titles and values would lose marks that they use |
| Give such a part a second mark, `doubtful` | Chosen. Searches are as they were, and `Marks.Sure` is a filter. Marks that 0.2.0 stored stay sure, but for short cells |

It replaced the lists of false stops and stock lead-ins, and the rules for vague keys, witnesses and served categories. The exceptions in `bounds.go` and
`delimited.go` stay, since stored marks and files' traces were cut by them. They no longer decide whether a clause can return.

Two first tries held back too much. Pairing a row's key with states made every "Open" row a question, and parting rows at colons paired the names of fields.

## What it costs

On the policies and contracts of the shared corpus, 1,271 paragraphs were each retracted, with every second paragraph served, and the document's others taken for new text.
Then each of 357 sentences with a number in it was retracted alone, and came back with another number.

| | 0.2.0 | now |
| --- | --- | --- |
| marks | 6,725 | 14,673 |
| of 10,698 unrelated paragraphs, held back until reinstated | 34 | 19 |
| held back as a question | 0 | 72 |
| of 357 corrections, held back until reinstated | 114 | 2 |
| held back as a question | 0 | 283 |

So four corrections in five now need a person's answer, where one in three needed `--reinstate`. A put with `reinstate` is never asked.

A value of metadata isn't a question. It is withheld if it has 20 letters of whole words in a row from the retracted chunk, as a title is, and `GetDocument` says so.
Text beside a retraction whose marks are lost or overdue is also held back as before, and listed by the import with its own command.

## Titles

A put with `reinstate` that found any mark used to lift a withheld title. With marks of clauses, nearly every correction would have. So only sure text does.
The trial fix for a title that has a retracted sentence only forgot the mark for one put, and the next would have withheld and erased the title. The mark is now lifted.

## Tests that were replaced

| old | new |
| --- | --- |
| The scripts `correction-after-doubtful-stop-is-held-back`, `correction-after-list-or-hard-space-is-held-back` and `upgrade-holds-back-new-text-of-corrected-document`, which demanded "served" | `TestTextThatMayBeRetractedIsListedAndServedForGoodAfterOneRelease` and `TestNewTextBesideAnEarlierReleasesMarkIsServedAfterOneRelease` |
| `TestAnotherPersonsRowMayShareAVagueKeyAndAWord` | `TestARowThatSharesOnlyAKeyAndAWordIsInDoubt` |
| "Not held back", in seven tests of corrections | "Not surely retracted". Whatever they demanded to be held back still is |
