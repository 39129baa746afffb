# Retracted old letters hid new ones

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when the oldest 35 of 100 letters were retracted.
- **Cause.** The first 32 ids stood for all the letters.
- **Fix.** The sample is from both ends, and has unrestricted files if there are any (`newCrowd`). See [alike files](../alike-files.md).
- **Test.** `TestTheNewestLetterIsServedAsTheOldestAreClosed`.
- **Cost.** None known.
