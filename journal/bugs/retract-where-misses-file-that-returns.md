# A retraction by condition missed a file that returned

Found by a model, from reading the code.

**How it showed.** The file was absent for one import. `retract --where` exited with 0, and the next import served it.

**Cause.** A withdrawn file's metadata is erased, so no condition matches it.

**Fix.** The command names every such document and fails, until each is retracted by id or spared.

**Test.** `TestARetractionBySelectionCoversOrNamesWhatAnImportWouldServeAgain`.

Retracting them all was considered and dropped: it would erase the parts that other files have taken from innocent ones.
