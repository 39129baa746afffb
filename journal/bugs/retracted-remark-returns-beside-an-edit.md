# A retracted remark returned beside an edit

A model that wrote none of the code found it, in testing the fixes to fingerprints. A remark was served again once "Open" beside it became "Closed": after a Word tab,
a dash, a colon or a gap between columns, or in a cell of three words.

None of those began a part, and readers of files put only a space for a tab. Now the layout's gaps begin one whatever letter follows, and so does
a capital after up to four words, if six follow. A cell needs three words. Test: `TestARemarkIsFoundWhenTheFieldBesideItChanges`.

Marking every suffix was not built, since no sentence could be corrected except at its end. Marking what precedes a colon held back a corrected amount.

It costs a few more marks, and a sentence that is corrected only before an early capital is held back.
For longer labels and cells of two words, see [the next bug](remark-beside-long-label-returns.md).
