# A shared logo gave a new folder another's readers

- **Found by** an independent check of the register of files without text, which a model ran.
- **It showed** when one case folder was deleted as another was made from the same template. The old one's team read the new one.
- **Cause.** Equal bytes counted as a certain rename, of the files and so of their folders.
- **Fix.** They are only ever a guess. Bytes that stay in another file pair no folders, if the old one had text and none of it moved.
- **Test.** `TestASharedLogoPairsNoFolders` and `TestTheSameBlankFormGrantsNothing`.
- **Cost.** A renamed scan, or folder of only scans, doesn't take along a parent that was set by hand.
- **Open.** A blank form that is deleted, and later saved elsewhere, is still closed like the old one, and listed as a guess. Nothing tells it from a scan that was taken out and brought back.
