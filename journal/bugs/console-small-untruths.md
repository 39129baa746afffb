# Small untruths of the console

**Found** by an independent check of the console, run by a model in a browser. A second item of a list's facet gave another count than its button had; suggested keys and a corrected word outlasted their user; a sign-out left errors in the browser's log; two empty fields got the API's error; the sort's field was too narrow.

**Cause.** Each was its own oversight. No filter can ask for two items of one list.

**Fix.** Once an item is chosen, the others are counts and no buttons. The rest are cleared, named or widened.

**Test.** None of their own.
