# A walled file's new edition was served

Found by an independent check of loads, run by a model.

**How it showed.** It had a new name, and a new figure in each sentence.

**Cause.** The rule for a missing file wanted its name or a sentence.

**Fix.** Each new file in the same folder is a suspect, in the import in which the file vanishes.

**Test.** `TestANewFileMayBeAnEditionOfOneThatVanishesFromItsFolderThatNight`.

The chaos rig showed the price: innocent files that arrive beside a restricted one that vanishes wait for a release. Its feed now files each night's arrivals apart.
