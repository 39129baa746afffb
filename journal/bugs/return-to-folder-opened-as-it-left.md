# A return let in a revoked viewer whom the folder got as the document left

**Found** by an independent check of the fixes, run by a model. It was a regression, and was never released.

**How it showed.** One sync moved a document out of a folder, and opened that folder to a user who was revoked from the document. He read it once it was moved back.

**Cause.** The fix for [a wall that outlasts a return](put-back-file-keeps-revoked-groups-wall.md) noted the viewers of the folder that was left. A small load grants before
it moves, so he was among them.

**Fix.** That fix is undone, since this leak and [another](return-after-merge-sheds-parts-revocation.md) are worse than a listed wall.

**Test.** `TestAReturnEndsNoWallAgainstAViewerWhomTheFolderGotAsTheDocumentLeft`, seen to fail.
