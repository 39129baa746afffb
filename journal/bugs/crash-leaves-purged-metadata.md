# A crash left purged metadata in a catalog

- **Found by** the check of power cuts, which a model ran.
- **It showed** as a date of birth in a live `.catalog` file, after a node was killed within a patch and its receipt said erased.
- **Cause.** One patch marked a document's terms as erased and zeroed their values. After a restart, marked documents were skipped.
- **Fix.** The first erasure after a start zeroes every value that no document has, and finishes partial marks. So the order of the writes doesn't matter, and catalogs that 0.1.2 left half erased are mended. A segment that is saved later leaves out erased documents' metadata and postings, which it used to write and then erase.
- **Tests.** `TestAHalfErasedCatalogIsFinished`, `TestALaterSaveWritesNothingOfAnErasedDocument`.
- **Cost.** A pass over each catalog's values after a start.
