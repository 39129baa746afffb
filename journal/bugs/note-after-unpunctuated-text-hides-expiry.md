# A note that brought its own punctuation hid an expiry

- **Found by:** An independent check of the fixes to feeds' dates, which a model ran.
- **It showed:** An old id's text ended in a word. A put added " (lapsed)" and a date in the past, and the new id was served on.
- **Cause.** Notes were cut off only after a mark, and what was left had to match to the last character.
- **Fix.** Notes are cut off between words, at a mark on either side. What is left need only be an edit, in which marks don't count.
  So a put may also have both a note and an edit, or a short note at each end.
- **Test.** `TestADateReachesTheNewIDJustIfItsDocumentHasMovedThere`.
- **Cost.** A newcomer that has all the old names and numbers, and others only in its first or last phrases, may be taken for the moved document.
  In a script without spaces, a put that both adds a note and divides a phrase anew is taken for a newcomer.
