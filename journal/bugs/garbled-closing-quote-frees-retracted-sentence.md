# A garbled closing quotation mark freed a retracted sentence

- **Found by:** A tester, which was a model.
- **It showed:** A reply whose program had read UTF-8 as Windows-1252 served a retracted sentence with curly quotation marks.
- **Cause.** Five bytes have no character in Windows-1252, and become controls. The reader put its gap for those before the matcher could undo the garbling.
- **Fix.** A message's body with such a control is ungarbled first, and keeps its earlier wording for retractions. For every other kind of file, and for a byte that was dropped,
  the matcher guesses the common signs, and takes an accented letter as lost.
- **Test.** `TestRetractedTextIsKnownThoughGarblingHasLostAByte`, and `TestAMessageIsReadAsMailProgramsShowIt`.
- **Cost.** Garbled Cyrillic or Greek is still missed where a byte was dropped or replaced.
