# The helpers of a wide search shared an unguarded memo

A reading of the index's code, by a model, suggested it. No wrong answer was ever seen, even in four million contended calls.

**Cause.** `isLimitedAway` kept a folder and its answer in two fields, and the engine for long vectors calls it from several goroutines.

**Fix.** They are one atomic word.

**Test.** `TestHelpersOfOneSearchAgreeOnLimitedFolders`. Without the fix it passes unless it is run with `-race`.
