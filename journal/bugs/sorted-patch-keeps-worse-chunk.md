# A sorted search keeps a worse chunk beside a patch

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** If a patch changes which of a document's chunks is best while a sorted search runs, the answer has the chunk that was best before.

**Cause.** `admitLatest` follows a listed document to its patched version with the old chunk's position, and the reading of patched documents passes over winners.

**Not tried.** It takes a query whose operators tie a field to words.

**Script.** `faults/search/sorted-patch-keeps-worse-chunk.py`.
