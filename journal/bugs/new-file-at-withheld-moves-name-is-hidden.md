# new-file-at-withheld-moves-name-is-hidden

- **Found by** an independent check of recent fixes, which a model ran.
- **It showed** when a withheld file was moved back, and another later took the name that it had had: that one was hidden.
- **Cause.** The pin on the id's parent outlived the file.
- **Fix.** The pin goes when the id is reused, if its file went back unchanged and lies there still. Dropping it at the move back would serve the old id until its removal.
- **Test.** `TestAWithheldNameIsFreeOnceItsFileHasGoneBack`.
- **Cost.** If the file went anywhere else, or back under another name, the newcomer is listed until it is lifted.
