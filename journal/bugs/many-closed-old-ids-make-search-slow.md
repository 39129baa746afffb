# Many closed old ids made searches slow

Found by an independent check of [the rule for old ids](wall-on-new-folder-misses-old-id.md), run by a model.

**How it showed.** With 20,000 of them, each search took 4 to 6 s.

**Cause.** Shards don't know present ids, so a search found each closed one in its rounds.

**Fix.** Once a shard has proposed 100, it is told of all that are closed, among up to 250,000 old ids. That search now takes 0.4 s.

**Test.** `TestAShardThatProposesManyOldIDsIsToldOfAllThatAreClosed`.

**Still open.** The cost still grows with their number, and the control takes 10 ms.
