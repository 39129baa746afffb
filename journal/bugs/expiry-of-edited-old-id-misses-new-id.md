# A date that came with a corrected word missed the new id

- **Found by:** An independent check of the fixes to feeds' dates, which a model ran.
- **It showed:** A retention feed loaded a renumbered document's old id with one word corrected and a date in the past. The new id was served on.
- **Cause.** Only a digest of the words told the moved document from a newcomer at its old id.
- **Fix.** Each record also has a wording: a sketch of its pairs of words, and a hash of its names and numbers. A put that keeps those, and
  half of the pairs, is an edit, and the link learns its digest. Likeness alone would let the next claim on one form expire the last.
- **Test.** `TestADateFollowsAnEditOfAnOldIDButNoOtherClaimOnItsForm`.
- **Cost.** 39 bytes in each record that isn't a file's, and one more pass over its text. An edit of a name or a number, or of any word in a
  script without capitals, is still taken for a newcomer. A newcomer that differs only in a few lower-case words is taken for an edit.
