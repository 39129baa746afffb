# An export after a catch-up dropped a folder's wall

- **Found by** an independent check of [a change to the export](reloaded-export-hides-scan-after-ocr.md), which a model ran.
- **It showed** when another cluster loaded an export from between a catch-up and the next import. It served a file to a user whom its folder walls. No release had it.
- **Cause.** The export took every walls-only parent of `--folders` for that of a file without text. A catch-up makes them for served files too.
- **Fix.** The row is left out only if the file has no viewer and isn't served.
- **Test.** `TestAnExportKeepsTheWallsOfAFileThatMayBeRead`.
- **Cost.** If there are such rows, the export asks the version store, for up to 5 seconds. Without an answer it goes by the viewers alone.
  A scan that has a viewer stays closed to its folder's readers if the export is loaded again, until `picket lift`.
  Letting a feed's row that repeats the mirror's close nothing was tried. It [opened files that a feed had closed](walls-only-file-opens-when-it-gains-text.md), since the two rows look alike.
