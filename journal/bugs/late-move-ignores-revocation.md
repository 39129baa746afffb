# Late move ignores revocation

Found by a model that read the code. A person's move that arrived after a revocation on its folder undid that.

**Cause.** The guard against late writes knew of a folder's walls and limits only.

**Fix.** It knows of its revocations too.

**Test.** `TestALateMoveUndoesNoRevocationOfItsFolder`.
