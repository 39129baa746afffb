# Two directories that started together merged namesakes

A model found it.

**How it showed.** Two directories each had a jsmith. Started together, they gave the name both accounts' groups, and no later pass mended that.

**Cause.** Each listed the cluster before the other wrote, and a name's holder never yielded.

**Fix.** A write that claims names replaces one shared note, by compare-and-set against the listing's. The loser lists again. Of two equal claims that an earlier release has left, the first to be looked at yields.

**Test.** `TestOfTwoDirectoriesThatRaceOneGetsTheName` and `TestMergedNamesakesAreParted`, in `directory/names_test.go`.
