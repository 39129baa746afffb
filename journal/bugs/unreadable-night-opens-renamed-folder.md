# A damaged file hid its folder's rename

- **Found by** an independent check of the readers' fixes, which a model ran.
- **It showed** as a walled user reading the renamed folder's new file, until the old one could be read.
- **Cause.** The fix for one unreadable file stopping an import made every damaged file count as emptied. So it linked the two folders by no text.
- **Fix.** The files of a new folder wait, and are named, while a damaged file in it is called like one that has gone.
- **Test.** `TestAFolderThatMayBeARenamedOneWaitsForItsDamagedFile`.
- **Cost.** An unrelated new folder waits too if its damaged file has such a name. A file that is renamed and damaged along with its folder gives no sign.
