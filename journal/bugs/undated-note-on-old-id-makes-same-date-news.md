# An undated note on an old id made its date expire the renewal

- **Found by:** An independent check of the fixes to feeds' dates, which a model ran.
- **It showed:** A program added a note to a lapsed old id, and later put it with the date that it had. The renewal expired. Release 0.1.2 left it alone.
- **Cause.** Notes were recognised only in dated puts. So the record looked like a newcomer's, and any date after a newcomer was news.
- **Fix.** [One rule](../a-feeds-move.md#which-dates-follow-it) judges every put. The link records whether another document has had a date at the old id.
- **Test.** `TestAnUndatedNoteMakesNoNewsOfAnOldDate`, `TestADateReachesAnIDOnTheWayThatHasGotANote` and
  `TestADateReachesTheNewIDJustIfItsDocumentHasMovedThere`.
- **Cost.** A plain put, or a load that has a date or changes stored words, carries the wordings of its text without each possible note.
  For 2 KB of text that is about 450 bytes in the log, and 70 µs in the gateway. A file's record has a wording too, of 39 bytes.
