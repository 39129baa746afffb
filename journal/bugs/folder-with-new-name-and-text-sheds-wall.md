# A folder with a new name and new text sheds its wall

- **Found by** a follow-up of known gaps, which a model ran. See [folders of copied photos](renamed-folder-of-copied-photos-sheds-wall.md).
- **It showed** when the walled `smith` became `case-17` on the day that a report replaced its draft. Another claim had its two photos too. The report was served.
- **Cause.** Two files with copies beside other text are taken for a template's, so nothing pairs the folders.
- **Fix, test and cost** are those of [a renamed claim](renamed-claim-wholly-rewritten-sheds-wall.md): the folder is known by its identity on disk.
- **Not mended** where it has none, or is copied and deleted. `TestASharedLogoPairsNoFolders` has an innocent history that then looks the same.
