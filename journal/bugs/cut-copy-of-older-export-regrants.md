# cut-copy-of-older-export-regrants

- **Found by** the journal's own list of limits; a model wrote and ran the script.
- **How it showed.** A cut copy of an export from 260 loads ago granted again.
- **Cause.** Only 256 outlines were kept.
- **Fix.** They are kept by size, which holds a month of hourly files. Past that, a file that lacks the last sync's end counts as cut.
- **Test.** `TestACutCopyOfAMonthOldHourlyExportGrantsNothing`.
- **Cost.** An hourly feed's note grows to about 600 KiB.
