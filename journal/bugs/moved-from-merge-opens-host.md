# moved-from-merge-opens-host

- **Found by** a check of the fixes to links and claims, which a model ran.
- **How it showed.** `moved_from` on a stored document moved it into a leaflet's open folder.
- **Cause.** Every `moved_from` was sent as exact, and a carried parent replaced another source's.
- **Fix.** A served id makes it a merge. The store withholds a new id that has a place of its own.
- **Test.** `TestMovedFromCarriesAFolderOnlyToTheSameDocument`, `TestNoLinkShowsTextToAnotherFoldersReaders`.
- **Cost.** A host is withheld, and listed, if the old id's folder keeps out one of its readers.
