# A folder's retraction gave up on a document that was often rewritten

**Found by** an independent check of the fixes, run by a model. No release had it.

**How it showed.** One of 30,000 documents was rewritten five times a second. `retract --folder` failed after five rounds, and that one was still served.

**Cause.** The fix for [documents that leave meanwhile](retract-folder-erases-what-has-left.md) names the listed version, which was two whole listings old when it was used.

**Fix.** A document that has changed in one round is listed by its id in the next, with the new `document_ids` of `ListDocuments`, and that version is retracted at once.
Through a gateway of 0.3.0, the command goes on as before.

**Test.** `TestAFoldersRetractionCatchesWhatIsRewrittenDuringEachListing`.

**What failed.** Retracting as each page came: one page took longer than the writer. Leaving out the version could erase one that never lay in the folder.
