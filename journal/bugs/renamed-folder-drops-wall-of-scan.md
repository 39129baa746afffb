# A scan lost its wall when its folder was renamed

- **Found by** an independent check of the connectors, which a model ran.
- **It showed** when the scan was run through OCR afterwards, and was served to the user that it was walled off from.
- **Cause.** Moves were sought only among stored documents, and a file without text has none.
- **Fix.** Imports keep a register of such files, and follow them. See [the options](../files-without-text.md).
- **Test.** `TestAFileWithoutTextKeepsItsOwnWallsAndGetsNoOthers`, and the others in `textless_test.go`.
- **Cost.** About 100 bytes for each such file, kept after it has gone, which each import of files reads. It also reads up to 128 KiB of each.
