# A shared logo gave a new folder another's readers

Under [the four rules](../traces.md) the file is still closed, but listed, and one release serves it for good. `TestASharedLogoPairsFoldersOnlyAsAQuestion` replaces the script. The rest describes the importer of 0.2.0.

- **Found by** an independent check of the register of files without text, which a model ran.
- **It showed** when one case folder was deleted as another was made from the same template. The old one's team read the new one.
- **Cause.** Equal bytes counted as a certain rename, of the files and so of their folders.
- **Fix.** They are only ever a guess. Bytes that stay in another file pair no folders, if the old one had text and none of it moved, [with exceptions](renamed-folder-of-copied-photos-sheds-wall.md).
- **Test.** `TestASharedLogoPairsNoFolders` and `TestTheSameBlankFormGrantsNothing`.
- **Cost.** A renamed scan, or folder of only scans, doesn't take along a parent that was set by hand.

## Why the blank form stays closed

A blank form that is deleted, and later saved elsewhere, is closed like the old one and listed as a guess. That is the rule at work. Take two histories:

1. A restricted blank is deleted. The next night the same blank is saved in another folder, and on the third it is filled in.
2. A restricted medical scan is taken out of the share. The next night it is put back in another folder, and on the third it is transcribed.

For two nights the imports see the same ids, hashes and permissions, and no text. On the third both see new text at the same id. Only the meaning of
the picture differs, and Picket reads no pictures. So whatever serves the first serves the second without its restrictions. The guess grants nothing
and erases nothing. Each import names the file's new folder as held back, with the `picket lift` that applies it.
