# A merge into a part that was split off the old id keeps that part's readers

Open.

- **Found by:** An independent check of the fixes to feeds' merges and dates, which a model ran.
- **It shows:** A feed splits a public leaflet off a closed bundle, and later merges the rest of the bundle into it. The leaflet's readers read that.
- **Cause.** The import and the store take the merge for a nightly repeat of the split.
- **Considered, not built.** Comparing at every repeat would close again what a person has lifted. Asking whether the host gains sentences of
  the old id would work, but a feed's records have no sketch, so each night would read the text of every document that names an earlier id.
  It needs the text's digest in `DescribeDocuments`, to pick the changed ones, and a way to tell the store that a named move is news again.
