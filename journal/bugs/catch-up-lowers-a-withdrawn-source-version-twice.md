# catch-up-lowers-a-withdrawn-source-version-twice

**Found by** a model.

**How it showed.** By reading, and then in a test: the old cluster had withdrawn version 5, and after the catch-up version 4 loaded.

**Cause.** A withdrawal stores one less than the version, and the catch-up took one off that again.

**Fix.** `sentVersion` undoes the first step.

**Test.** `TestACatchUpLetsNoSupersededSourceVersionReturn`.
