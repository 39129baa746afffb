# A moved file that is restored has its old readers

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** for a memo that was copied to legal's folder and deleted a night later, and for a moved one that was restored under another name. Both had their old dates.
- **Cause.** [The rule for restored files](moved-file-restored-at-old-place-has-old-readers.md) knows only a move within one import, and only the old place. A copy and a later deletion look like [a private copy](undeleted-file-with-private-copy-is-hidden.md).
- **Fix** of the other name: [`matchBackups`](old-edition-of-file-moved-and-redacted-is-served.md).
- **Fix** of the later deletion: Picket can't tell it from a deletion beside a private copy, so it closes (`homeOf`). The copy and the restored file must both be unchanged.
- **Test.** `TestAMovedFileAtItsOldPlaceIsClosedUnlessItIsALaterEdition`.
- **Cost.** A file that is undeleted beside such a private copy needs `picket lift` or `--as-of now`.
