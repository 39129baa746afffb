# A sync's removal waited for the version store

- **Found by** a follow-up of an independent check, which a model ran.
- **It showed** with the version store down. A sync with a leaver and a new wall on a document wrote nothing, nor did an import of such rows.
- **Cause.** Before its first write, a load asks whether the documents in its restrictions exist. One of over 10,000 changes lists all documents.
- **Fix.** If the version store is silent for 5 seconds, a load without documents writes its restrictions, and then runs again and waits.
  A large one takes every document to have content, as it does for a key that can't list them.
  Writing the unchecked rows too was wrong: once stored, a misspelt wall is never checked, and the grants follow.
- **Test.** `TestASyncRestrictsWhileTheVersionStoreIsDown`.
- **Left.** A restriction on a document that no permission names still waits, and so do rows that are imported along with documents.
  [Moves wait too](paused-version-store-leaves-walls-on-moved-document.md).
  The command still waits for the index at its end, for up to 10 minutes.
