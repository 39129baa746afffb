# unreadable-file-outside-closes-the-copy

Found by an independent check of purges and moved clauses, which a model ran.

**How it showed.** A paragraph was copied from a walled file that was damaged that night. The copy got the wall for good.

**Cause.** A file that couldn't be read counted as having lost its sentences.

**Fix.** It has lost none. A file that gains its text isn't put until it is mended or removed, and the import says so and exits with 1.

**Test.** `TestTextFromADamagedFileWaitsUntilItIsKnownToBeACopyOrAMove`.

**Cost.** That file's new version is late.
