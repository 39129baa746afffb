# A grant after a move readmits a revoked viewer

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** independent checks of folders' revocations, which a model ran. They saw it [after a restore](late-catch-up-forgets-moved-files-revocation.md)
  and [after a lift](lift-for-one-opens-moved-file-to-another.md), and it needs neither.
- **It showed** when a file left a folder that somebody was revoked from, and a later grant or membership gave them its new folder.
- **Cause.** Only the move itself is weighed against the old folder's revocations.
- **Why likeness could not mend it.** Weighing each later grant [was tried, and stalled the store](../revocations-of-folders.md).
