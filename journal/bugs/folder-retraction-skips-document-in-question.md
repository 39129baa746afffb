# A bulk retraction skipped a document in question

Found by an independent check of loads, run by a model.

**How it showed.** After `retract --folder` or a feed's deletion, a release served the document.

**Cause.** Both passed over a record that said retracted, though only a question had made it so.

**Fix.** Both write their retraction whatever the record says. A condition can't judge such a document, so it names it and fails.

**Test.** `TestRetractByFolderOrFilter` and `TestNoEarlierLineUndoesADeletion`.
