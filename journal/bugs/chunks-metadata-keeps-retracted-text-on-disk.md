# Retracted text in a chunk's metadata is not erased

**Mended** in 0.4.0: see [one overlay](../one-overlay.md). Found by an independent check of the fixes, run by a model.

**How it shows.** A retracted sentence that another chunk's own metadata repeats is withheld there, but stays on the index nodes' disks until the version is replaced.

**Cause.** An erasure rewrites a document's label, which has its title and metadata. A chunk's metadata is sealed with that chunk.

**Tried.** Ordering an erasure when a served chunk has such a value, as the finder suggested. A unit test of the record passed, and the script didn't: the index has no way to rewrite part of a chunk. That needs a new seal for each such chunk, and so a new format.

**Script.** `faults/search/chunks-metadata-keeps-retracted-text-on-disk.py`.
