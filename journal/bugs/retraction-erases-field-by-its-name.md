# A retraction erased a field whose name its chunk used

- **Found by** an independent check of the fixes to fingerprints, which a model ran.
- **It showed** as an innocent value that was gone, and a filter that missed its document.
- **Cause.** The fix for [retracted words in metadata](retracted-words-stay-in-metadata.md) erased keys as it does values.
- **Fix.** That part is undone.
- **Test.** `TestAnErasureTakesNoFieldByItsName`.
- **Cost.** A key that is retracted text is served.
