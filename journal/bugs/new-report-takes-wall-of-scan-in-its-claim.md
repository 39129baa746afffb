# A new report took the wall of a scan in its claim

Under [the four rules](../traces.md) the file is still closed, but listed, and one release serves it for good. `TestAnInnocentFileIsListedAndServedForGoodAfterOneRelease` replaces the script. The rest describes the importer of 0.2.0.

- **Found by** an independent check of files without text, which a model ran.
- **It showed** when a walled `medical/report.tif` was deleted, scanned again or converted in place. The claim's `police/report.md` was hidden.
- **Cause.** Any new file of that stem in the claim was presumed to be made from the scan, whatever became of it.
- **Fix.** A conversion beside the scan ends the presumption for files that share only the stem. A new scan takes it over, except for a file that comes in the same import.
- **Test.** `TestACommonNameTellsWithinItsOwnClaim`.
- **Cost.** A second conversion, `text/report.md`, of a scan that is also converted in place gets the wall only if [their words are alike](second-conversion-sheds-wall.md).
- **Why likeness could not mend it.** A plain deletion still closes the report, and lists it. That many claims have `police/report.md` tells nothing: so they have `text/report.md` after a bulk conversion. Nor does the disk: either is a new file, born after the scan.
