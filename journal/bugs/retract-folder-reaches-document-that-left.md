# A folder's retraction reached a document that had left it

Found by an independent check of loads, run by a model.

**How it showed.** A feed had moved the document to another folder and deleted its old id, and `retract --folder` retracted it.

**Cause.** The fix for missing files selected every withdrawn id without a `moved_to`, and a listing gives a feed's ids none.

**Fix.** The selection asks where withdrawn ids have gone, and passes over those that have moved, unless a question holds them.

**Test.** `TestRetractByFolderSparesADocumentThatHasLeft`.
