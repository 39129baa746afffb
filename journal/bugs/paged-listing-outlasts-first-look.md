# Listing a day's log outlasted the first look

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as 12 s of revoked text, with a healthy S3.
- **Cause.** The head was found by listing every entry since the snapshot, and the gateway served after 3 s.
- **Fix.** It no longer serves unchecked. The head is found by leaps and halves, and the retention deletes a page at a time.
- **Test.** `TestTheHeadOfALongLogIsFoundInAFewCalls`.
