# A renamed claim with a rewritten note shed its wall

- **Found by** an independent check of moves, which a model ran.
- **It showed** when a walled claim was renamed as its only note was rewritten, though its picture was unchanged.
- **Cause.** The fix for [a deleted claim's typed form](deleted-typed-form-walls-new-claim.md) paired folders only by moved texts. No release had it.
- **Fix.** A moved file without text pairs them too, unless 16 folders have its bytes.
- **Test.** `TestARewrittenNoteFollowsItsClaimsOwnPicture`.
- **Cost.** An import that doubts a common ending matches the files without text twice.
