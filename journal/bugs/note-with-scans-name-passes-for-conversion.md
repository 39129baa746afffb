# A note with a scan's name passes for its conversion

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** when a walled scan was converted elsewhere in its claim, and then deleted as a note took its stem. The conversion got no wall.
- **Cause.** A text of that stem in the scan's own folder is taken for its only conversion, so that [a namesake elsewhere](new-report-takes-wall-of-scan-in-its-claim.md) stays open. A scan has no words to compare.
- **Open.** No fix was tried in that follow-up. The script `note-with-scans-name-passes-for-conversion` shows it.
