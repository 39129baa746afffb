# The console's list kept a hold that had been released

**Found** by an independent check of the console, run by a model in a browser. A document had "0 holds" beside a list with its hold.

**Cause.** The list was read only when its page was opened, or a hold was placed there.

**Fix.** It is read again with each reading of a document's holds.

**Test.** `TestHoldsArePlacedAndReadInTheConsole`, seen to fail without the fix.
