# A withheld excerpt returned

- **Found by:** An independent check of the fixes to fingerprints, which a model ran.
- **It showed:** A summary that quoted a retracted sentence was served again after a version without it, or one whose chunks were all retracted.
- **Cause.** A version learned of excerpts only from the values that the one before it withheld.
- **Fix.** Each excerpt has a mark that every later version carries, until a write reinstates it.
- **Test.** `TestAnExcerptStaysWithheldAcrossAnyVersions`.
- **Cost.** A new kind of mark, and 16 bytes an excerpt in the document's record.
