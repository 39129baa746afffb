# A drill was told to stop production

A model found it, in a check of release 0.4.0.

**How it showed.** `release --no-fence` advised turning the old cluster off, or a hand-over.

**Cause.** The advice ignored the flag.

**Fix.** A drill is told to add `--accept-gap`.

**Test.** `TestAStandbyPassesStatusAndADrillIsToldToStopNothing`.
