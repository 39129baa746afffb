# A preview omitted what a retraction would reach

Found by an independent check of loads, run by a model.

**How it showed.** The real run also retracted a document that a listed one had become.

**Cause.** The preview printed the selection alone.

**Fix.** It asks the gateway, which runs the store's own walk.

**Test.** `TestRetractByFolderOrFilter`.
