# Merges imported in reverse kept the last host's readers

- **Found by** the work on chains of moves in one import, which a model did.
- **It showed** when b's merge into c was imported before a's into b. Readers of c who couldn't read a kept its text.
- **Cause.** The importer compared readers only along the moves of its own input.
- **Fix.** `findBelated` follows the stored moves onward from each new id, and compares with the old id each document that has text which the new id gains from it.
  `DescribeDocuments` reports the moves that were named early, as `awaited`.
- **Test.** `TestMergesInAnyOrderCloseJustTheIDsThatHaveClosedText`.
- **Cost.** An import with moves describes their new ids once more. Between the two imports nothing says whose the text is, so c serves it.
- **Then** [a shared footer closed an id](shift-over-two-nights-closes-id-with-shared-footer.md).

## A new id that its feed files in an open folder

This is no leak. By promise 9 a file that isn't stale is its source's word, and the feed that placed every old id could have opened those.
The row opens nothing that a person or another feed has placed: `TestOnlyTheFeedThatFiledTextAwayOpensItUnderANewID`.
The twin of `TestAFeedEndsNoMoreOpenHoweverItsLinesAreGrouped` also gets rows that open, and rows for new ids. It allows a reader of both
folders, who could read all the text where it was. It has no holds, since its stand-in for a gateway can't replace a held document.
