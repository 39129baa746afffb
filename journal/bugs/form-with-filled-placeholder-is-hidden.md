# A form whose placeholder was replaced is hidden

- **Found by** an independent check of old editions, which a model ran.
- **It showed** when the form came from an older template, and a closed form still had the placeholder.
- **Cause.** Any sentence in place of another counted as a typo.
- **Fix.** It doesn't if it has a word that the closed file lacks, give or take a letter (`hasOwnWord`).
- **Test.** `TestAnOldEditionWithATypoIsNoForm`.
- **Cost.** A reworded old edition from after the root's first import passes for a form, if the closed copy does too.
