# An old edition of a file that was cut and renamed is served

- **Found by** an independent check of old editions, which a model ran.
- **It showed** when a short file was renamed or split on the day that a paragraph moved to a closed one.
- **Cause.** The old id's last version still has the paragraph, so it seemed to have stayed.
- **Fix.** Only what the successor has counts as having stayed (`departedIn`).
- **Test.** `TestAnOldEditionOfAFileThatWasCutAndRenamedIsClosed`.
- **Cost.** None beyond the rule's own. If the closed file is itself taken for the successor, the edition is still served.
