# A tracked deletion over a paragraph's end split a word

**Found** by an independent check of clients and imports, run by a model, with XML that it wrote itself. "uninsured" became "un insured". And if a merged cell's first row was deleted, the next row got the cell above.

**Cause.** The two paragraphs were read apart, and joined as those of a page break are. Deleted rows were dropped before merges were followed.

**Fix.** Paragraphs whose end is gone are read as one with the next. A row that is gone still ends a merge.

**Test.** `TestWordJoinsParagraphsAsAnAcceptedDeletionDoes` and `TestWordMergesNoCellAcrossARowThatIsGone`, seen to fail. `TestWordNumbersItsClauses` had pinned the space, and now expects none.

An independent check of the fix, run by a model, joined a heading to a sentence as "shipTern". That sentence then had no fingerprint of its own, and a later version served it
past its retraction. I kept the space before a capital, and a further check did the same with a quotation mark, and split "CLM-2026-AB12".
Now the space stays, as before, unless a word or a number has surely been cut. A third check showed that a dash after a space cuts none.
