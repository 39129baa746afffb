# An old edition of a redacted file is served

- **Found by** an independent check of old editions, which a model ran.
- **It showed** when the full text was kept in a closed folder, and an edition with a typo was unpacked.
- **Cause.** One unseen sentence made the two pass for forms.
- **Fix.** A full copy that is made as the text is cut is no form. Nor is a file that differs only by typos (`areForms`).
- **Test.** `TestOldEditionsAreClosedAndNoOthers`.
- **Cost.** If a blank is copied to a closed folder on the day that its template is reworded, an earlier form that is imported late is closed.
