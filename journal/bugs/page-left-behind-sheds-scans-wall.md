# A scan that left a page behind shed its wall

- **Found by** an independent check of files without text, which a model ran.
- **It showed** when it moved to a folder that was imported after its old one.
- **Cause.** The page's file counted as the scan's new place, and the scan was sought no further.
- **Fix.** Only its own bytes end the search for a file.
- **Test.** `TestAScanThatLeavesAPageBehindKeepsItsWalls`.
- **Cost.** The field `sought` in the register.
