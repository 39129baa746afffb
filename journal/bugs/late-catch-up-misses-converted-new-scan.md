# A late catch-up missed the conversion of a new scan

- **Found by** an independent check of restores and catch-ups, which a model ran.
- **It showed** when a scan was imported and walled after the backup, and the restored cluster imported its OCR copy, under
  another name, before the catch-up. The copy never got the wall.
- **Cause.** An entry of the register is compared with files as they arrive, and this entry came after the file.
- **Fix.** A catch-up that follows an import marks the entries that it brings as `late`. The next import of each folder compares
  them with what came since the restore: by pages, by rare bytes, or by a name that no third file has.
- **Test.** `TestALateCatchUpWallsJustTheScansThatTheOldClusterDid`.
- **Cost.** The wall comes with that import, since a catch-up reads no files. The import reads the pictures of the PDFs that
  were put since the restore. A document that was only edited since then counts as having come,
  [except by name alone](late-scan-walls-edited-namesake.md).
