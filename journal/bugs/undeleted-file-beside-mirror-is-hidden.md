# A file that is undeleted beside a mirror is hidden

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** an independent check of old editions, which a model ran.
- **It showed** when a file was deleted by mistake and put back after an import, while a backup folder had always had a copy.
- **Cause.** `homeOf` takes that for [a move in two steps](moved-file-restored-has-old-readers.md).
- **Why likeness could not mend it.** A memo that is copied to legal before the first import, deleted after it and then restored leaves the same files and records.
  So asking which of the two came first would serve that memo.
- **Tried.** Serving a file that is dated after the copy. A restore with `cp` has such a date too:
  the case "in two steps" of `TestAMovedFileAtItsOldPlaceIsClosedUnlessItIsALaterEdition` leaked.
- **Way out.** `--as-of now`, or `picket lift`.
