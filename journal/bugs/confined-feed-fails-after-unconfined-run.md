# A folder key's unchanged feed failed for good once a document had been moved out

**Found by** an independent check of confined keys, run by a model.

**How it showed.** Each import exited with 1, also after the run with an unconfined key that its error advised.

**Cause.** Every line of a document outside counted as not loaded, since only a put told whether a line was unchanged.

**Fix.** The import compares the line's digest and expiry with the stored record, and fails only if they differ, or the line declares a move.

**Test.** `TestAKeyOfAFolder`.
