# A clause pasted under a label shed its restrictions

- **Found by:** An independent check of the connectors, which a model ran.
- **It showed:** A clause that was pasted after a label, into a cell or under a heading left its wall and its retraction behind.
- **Cause.** Its neighbour's words joined its hash, so nothing linked the files.
- **Fix.** That of [the clause with a footnote](moved-clause-with-footnote-sheds-restrictions.md).
- **Test.** `TestAClauseIsKnownInAnyFormThatAnotherFileGivesIt`.
- **Cost.** It missed [a clause beside a wordier cell or after a long label](clause-beside-wordier-cell-sheds-restrictions.md).
