# Marks of parts, and values during a debt

## Parts of sentences

Stored marks are digests of erased text, so sentence breaks can't move. New marks and new readings are only added.
On 30,000 random edited texts, the marks of 0.1.2 matched 31,604 chunks there, and match all of those still.

| option | verdict |
| --- | --- |
| End a sentence at every bar and line end | Not built. Wrapped text and rows of figures would lose their marks |
| Mark every cell | Not built. "Not applicable" would hold back every new row that has it |
| Mark from every capital | Not built. No sentence with a name in it could be corrected |
| Also mark parts with four words or a full stop | Chosen |
| Mark a shorter cell with its row's key | Chosen |
| Mark every two cells of a row together | Not built. A peril and a handler would hold back all of that handler's claims |
| Mark from a name and its verb, where no word leads on to them | Chosen, at [some cost](bugs/short-retracted-cell-returns.md) |

1,735 paragraphs of 204 real policies and contracts were each retracted, and all the other paragraphs of the document taken for new text.
Of those 51,865, release 0.1.2 held back 221, and this holds back 227. With the others served at the retraction, both hold back 30.

## Tables of small numbers

A budget alone would hold back every table under the same headings, at every load. So a passage that is too costly gets a kind of mark
that isn't tried without numbers. Its rows have their own marks. The budget remains for older marks, and for text that repeats itself.

## Very many marks

Pages would get 171 MiB written, but no read or inheritance could then take them. Counting the text as forgotten needs no new state.

## Short values during a debt

| option | verdict |
| --- | --- |
| Withhold all, at the shards too | Not built. Every filter would miss the document after each slow retraction |
| Note at each put which values repeat a chunk | Not built. Every put would pay for fingerprints |
| Compare at the time of the read | Chosen. The shard that serves the document has the retracted text too |
