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
| Decide when searching, by whether a plain sentence of the new chunk is a mark | Not built. A retracted sentence with a footnote would be a mere question, which a release of all would serve. It now only adds to what is sure (`Marks.SureIn`) |
| Give parts in doubt kinds of their own | Chosen second, as a bit of the kind that a search clears in one place. Marks that 0.2.0 stored stay sure, but for short cells |
| Give such a part a second mark, `doubtful` | Chosen first, and it leaked: see the check below |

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

## A check by somebody else

A throwaway test ran 0.2.0's `fingerprint` beside today's, on 68,000 seeded pairs of a paragraph of the shared corpus, or a row, and its edits: case, spacing, Unicode forms,
markup, footnotes, numbering, cells, cuts and page breaks. 0.2.0 held back 50,799. Today's code held back all of those, with marks made by either, and likewise every title and
value of metadata. So the speed-ups miss nothing that this could find. The faults were in what a release may serve.

- **A doubt cancelled a certainty.** A second mark said "doubtful" of a text whichever retraction had marked it. So a chunk that was released, and then retracted by a person,
  was served again after any edit of its file, and nobody was asked. Doubt is now a bit of the mark's own kind, so a union of marks can only close more.
- **A release outlived a later retraction.** A released chunk isn't stored until the next import, so a retraction in between could mark nothing, and any edit served it. It was
  also served if it came back after another of its clauses had been retracted. A release is now dated by the document's last retraction, and past that keeps only what is served.
- **Whole sentences and rows were mere questions**, when they stood under a heading, behind a label, next to a short word ("… lied to us."), or in a table without outer bars.

| on 8,860 paragraphs, each retracted alone | second marks | now |
| --- | --- | --- |
| marks | 82,271 | 66,924 |
| of 1,719 sentences that came back word for word, only a question | 98 | 3 |
| of 26,580 nearby paragraphs, held back (until reinstated) | 495 (100) | 495 (100) |
| of 742 corrections of a number, held back until reinstated | 53 | 58 |

The first table of costs is from before this. A sentence whose bounds are doubtful in both texts ("to us. Hollis") is still a question: 97 of the 1,719, when put between two such stops.

The replaced tests are as strict about leaks. No demand that text is held back was dropped: those that changed had demanded that text be served, and now demand a hold, or
only that it isn't sure. One replacement is narrower than its script: it rewrites a record as 0.1.2 made it, and runs no old binary.

Three scripts among the earlier bugs use one cluster for several cases, and promise 9 now holds back a later case's first import. Their variants keep every assertion.
`retracted-table-cell-is-served-again` and `retracted-paragraph-returns-under-new-heading` give each format its own secret sentence, which is the same before and after the edit.
`part-of-retracted-file-is-served` gives each case its own file name. They are as strict, and no case can now pass on an earlier one's retraction.
