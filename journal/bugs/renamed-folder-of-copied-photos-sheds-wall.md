# A renamed folder of copied photos shed its wall

- **Found by** an independent check of files without text, which a model ran.
- **It showed** when its only text was replaced in the night of the rename.
- **Cause.** Bytes with one copy anywhere were taken for a template's.
- **Fix.** They pair the folders if the new name has the words of the old, if the copies lie beside no text, or if three or more files have only one such copy.
- **Test.** `TestARenamedFolderOfCopiedPhotosKeepsItsWalls`.
- **Cost.** A new case that is opened as an old one is deleted gets its walls, if they share three such files with just one other case.
- **Open.** A folder that loses its name and all of its text at once, and whose other files look like a template's by these tests, is taken for a new one. `TestASharedLogoPairsNoFolders` shows an innocent history with the same files.
