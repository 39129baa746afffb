# ended-suspension-is-never-listed-and-sync-says-in-step

**Found by** a model.

**How it showed.** A user was suspended for one night, and then the export had its earlier rows. Each sync said "In step". She stayed suspended, and nothing was listed to lift.

**Cause.** [An earlier fix](sync-fails-every-night-after-temp-leaves.md) let such a file succeed if it only removed rows, and applied its closings. The removal of a restriction is no closing, so it was dropped.

**Fix.** `Diff.OnlyRemoves` counts only the removals that closings apply. Any other leaves the file stale, with exit 1, and `--as-of now` lists the restriction.
To list it at once would let a replayed export offer a current wall for lifting.

**Test.** `TestAnEndedRestrictionIsNotPassedOverInSilence`.
