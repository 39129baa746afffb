# A tracked deletion over a paragraph's end split a word

**Found** by an independent check of clients and imports, run by a model, with XML that it wrote itself. "uninsured" became "un insured". And if a merged cell's first row was deleted, the next row got the cell above.

**Cause.** The two paragraphs were read apart, and joined as those of a page break are. Deleted rows were dropped before merges were followed.

**Fix.** Paragraphs whose end is gone are read as one with the next. A row that is gone still ends a merge.

**Test.** `TestWordJoinsParagraphsAsAnAcceptedDeletionDoes` and `TestWordMergesNoCellAcrossARowThatIsGone`, seen to fail. `TestWordNumbersItsClauses` had pinned the space, and now expects none.
