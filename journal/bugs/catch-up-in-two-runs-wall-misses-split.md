# catch-up-in-two-runs-wall-misses-split

- **Found by** a check of the earlier fixes to catch-up, which a model ran.
- **It showed** as an unwalled section, if the stores' disks came in separate runs.
- **Cause.** Moves came only from that run's version store. An earlier run's links also made a cut pass for a copy.
- **Fix.** Without that store they are taken from our own links and the old forwards (`guessMoves`). Our files are traced without the links that were brought in.
- **Test.** `TestACatchUpClosesTheSameTextInAnyOrder`.
- **Cost.** Without the version store, an id that the old cluster used again may give its new walls too. They are listed.
