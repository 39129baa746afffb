# A cover sheet walled typed PDFs

- **Found by** an independent check of files without text, which a model ran.
- **It showed** when a walled scan was deleted, and twenty leaflets with its cover were closed.
- **Cause.** The cover was a leaflet's only scanned page, so the leaflet passed for a part of the scan.
- **Fix.** A file with typed pages is made from a few of a scan's only if it has a layer of OCR, and fewer than four typed files of the import have them. Just counting the typed pages would serve a scanned page behind a typed letter.
- **Test.** `TestATypedFileWithAScansCoverIsNoHeir`.
- **Cost.** Up to three leaflets in one import still match if their cover has been through OCR.
