# A second note on an old id expired the renewed new one

- **Found by:** An independent check of the fixes to feeds' merges and dates, which a model ran.
- **It showed:** An old id had a note and a lapsed date. A person renewed the new id, and a put of the same date with another note expired it.
- **Cause.** Only a put shows that a text is the moved one with a note. The record that it left was taken for a newcomer's, so the date was news.
- **Fix.** The link remembers the noted text. A note that was put with no date at all is still not known, and the next date is then forwarded.
- **Test.** `TestAPlainPutBindsTheNewIDOnlyWithADateThatIsNews`, whose histories now have notes.
- **Cost.** Eight bytes in the link for each different note.
