# advised-reinstate-serves-clause-retracted-before-loss

Found by the independent check of what `picket release` does after a loss, which a model ran.

**How it showed.** Release advised `import --reinstate-unknown`, which served text whose retractions were never lost.

**Cause.** That flag lifts every retraction of every file.

**Fix.** Release advises a put of each listed document alone, and lists those with earlier retractions, whose text must be left out.

**Test.** `TestReleaseNamesAllThatItRetracts` in e2e.

**Cost.** Only the advice changed. No command lifts release's retraction alone, and an edited file with a retracted clause still counts as erased.
