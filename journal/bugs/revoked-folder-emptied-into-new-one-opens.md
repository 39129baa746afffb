# revoked-folder-emptied-into-new-one-opens

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** an independent check of the walls for folders' revocations, which a model ran.
- **It showed** when `payroll/` was taken out of `hr/`, and all of its files moved to a new `archive/`, which the feed gave to all staff.
- **Cause.** That passes for a rename, and a new grant on the renamed folder.
- **Why likeness could not mend it.** [A fix by walls was undone](../revocations-of-folders.md). When the import runs, this is the same as an honest rename, which must close nothing.
  Only the later grant differs, and weighing later grants is what stalled the store.
