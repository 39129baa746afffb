# A folder with a new name and new text sheds its wall

Open.

- **Found by** a follow-up of known gaps, which a model ran. See [folders of copied photos](renamed-folder-of-copied-photos-sheds-wall.md).
- **It showed** when the walled `smith` became `case-17` on the day that a report replaced its draft. Another claim had its two photos too. The report was served.
- **Cause.** Two files with copies beside other text are taken for a template's, so nothing pairs the folders.
- **Why it stays.** No fix has been tried since the script was written. `TestASharedLogoPairsNoFolders` has an innocent history with such files.
