# A note without a full stop hid an expiry

- **Found by:** An independent check of the fixes to feeds and fingerprints, which a model ran.
- **It showed:** A date on an old id missed the new one if the note was a banner or had initials, or the text ended in a quote, a bracket, a
  signature or a Chinese full stop.
- **Cause.** Only `.`, `!` and `?` could part a note from the text.
- **Fix.** A line's end can too, and any mark but a comma, in any script. A note may have 8 such phrases before the text, or 24 after.
  Cutting at every word would find more, but each cut is a digest in the log.
- **Test.** `TestANoteInTheSameChunkHidesNoMovedText`.
- **Cost.** Up to 32 digests of 8 bytes in a dated put's log entry, not 10. Notes at both ends, or with no mark or line break beside the
  text, still hide it.
