# A kept version stayed on show after its purge

**Found** by an independent check of the console, run by a model in a browser. It stayed after the key's revocation too.

**Cause.** The Holds page asked once.

**Fix.** It repeats its question as the other pages do, and takes down what it can't confirm. It also names a misspelt id, and counts a new hold.

**Test.** `TestHoldsArePlacedAndReadInTheConsole`.
