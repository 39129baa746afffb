# A frozen controller sent a stale decision

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** It was only read in the code.
- **Cause:** A write is sent once even if its time is over.
- **Fix:** A round that has outlasted its minute decides nothing.
- **Test:** `TestARoundThatHasOutlastedItsTimeDecidesNothing`.
