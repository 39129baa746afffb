# A restart after postings were made again hid live chunks

An independent check of the index, run by a model, found it. No word found them after a clean restart.

**Cause.** The new postings left out dead rows whose vectors remained, and the next start revived those.

**Fix.** [The check of saved postings](crash-while-erasing-hides-live-chunks-from-words.md).

**Test.** `TestASlotThatComesBackHasItsWordsHoweverFarItsErasureGot`, which stops after each step.
