# A late catch-up hid an edited rest of a split for good

**Found by** an independent check's fuzzer of late catch-ups, run by a model, whose hidden documents were reduced.

**How it showed.** A split was in the backup, and the feed edited its rest afterwards. A late catch-up withdrew that "until it is put again", but each load skipped it as retracted.

**Cause.** Loads take a withdrawn id with a standing move for a deleted one. It can't [stay in service](catch-up-hides-rest-of-split-for-good.md), since the edit may be a redaction.

**Fix.** If the old cluster served the id, under the same present ids, the note that its text is lacking has the revision of the withdrawal. While the record has that revision, a line that can't be from before the split puts it again.
A deletion here changes the revision, and the store withdraws the id again if its other part has been retracted here.

**Test.** `TestARestThatWasEditedAfterTheBackupIsPutAgainUnlessItIsClosedMeanwhile`.

**What is left.** By reading, a rest still needs `--reinstate` if it was edited and its other part has also moved on, or if an exact catch-up lacked its text.
