# A file that was damaged for one night blocked every later import

- **Found by** an independent check of the readers' fixes, which a model ran.
- **It showed** when the file came back as it was, and shared a paragraph with another. It was called stale, and nothing loaded without `--as-of`.
- **Cause.** The fix for one unreadable file stopping an import made every damaged file count as emptied. So its content was recorded as replaced.
- **Fix.** A damaged file that has a document is left out of the import, as if it weren't covered. Stopping the import again was the other option, which leaves deleted files served.
- **Test.** `TestAFileThatIsDamagedForANightHasLostNoText`.
- **Cost.** Its last readable version stays in service, as under release 0.1.2. A locked file or a scan still counts as emptied.
