# A note with a scan's name passes for its conversion

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** when a walled scan was converted elsewhere in its claim, and then deleted as a note took its stem. The conversion got no wall.
- **Cause.** A text of that stem in the scan's own folder is taken for its only conversion, so that [a namesake elsewhere](new-report-takes-wall-of-scan-in-its-claim.md) stays open. A scan has no words to compare.
- **Tried.** Not sparing a namesake that came before the text beside the scan. That walled the innocent report in both "in place" cases of `TestACommonNameTellsWithinItsOwnClaim`. One of them has the same steps as this bug.
- **Why likeness could not mend it.** The script `note-with-scans-name-passes-for-conversion` shows it.
