# A cut-off sentence was served if it touched the word before

- **Found by:** A lead from an independent check of the fixes to fingerprints, which a model ran.
- **It showed:** A file that ended in the middle of a retracted sentence was served if no space came before that.
- **Cause.** The search for a cut-off sentence began only between words, though that for a whole one doesn't.
- **Fix.** It begins anywhere but inside a number.
- **Test.** `TestASentenceThatIsCutOffIsFoundThoughItTouchesTheWordBefore`.
- **Cost.** None.
