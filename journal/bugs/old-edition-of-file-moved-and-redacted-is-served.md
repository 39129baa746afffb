# An old edition of a file that was moved and redacted is served

- **Found by** an independent check of old editions, which a model ran.
- **It showed** when a file moved to a closed folder, a redacted one got a new name, and the old one was unpacked.
- **Cause.** The whole file had moved, so no text counted as cut out of it.
- **Fix.** A file with just the moved text and an earlier date is a backup, anywhere within the folder that the text left (`matchBackups`).
- **Found on the way.** Only a sample is kept of a long file that has moved, so the rest seemed to have left for the redacted one. That hid dated copies of the full text. `departedIn` now reads the new place.
- **Tests.** `TestABackupOfAMovedFileIsClosedInTheFolderThatItLeft`, and `TestADatedCopyOfAFileThatItsReadersStillHaveIsServed` for the other side.
- **Cost.** A moved file that is copied back there with its date is closed.
- **Left.** A backup that differs from the moved file, or lies outside that folder, is served.
