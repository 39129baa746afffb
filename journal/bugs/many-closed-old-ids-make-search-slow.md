# Many closed old ids made searches slow

Found by an independent check of [the rule for old ids](wall-on-new-folder-misses-old-id.md), run by a model.

**How it showed.** With 20,000 of them, each search took 4 to 6 s.

**Cause.** Shards don't know present ids, so a search found each closed one in its rounds.

**Fix.** Once a shard has proposed 100, it is told of all that are closed, among up to 250,000 old ids. That search now takes 0.4 s.

**Test.** `TestAShardThatProposesManyOldIDsIsToldOfAllThatAreClosed`.

**A second attempt.** Each step of a search, such as its samples and its typos, had counted to 100 and listed them again, and the shard still scored every skipped row.
They are now listed once for a search, and a shard takes a long list out of its plan. That search went from 0.4 s to 0.1 s on a busy machine.
Tests: `TestOldIDsThatHaveBeenListedAreToldToTheNextShardAtOnce` and `TestAPlanLeavesOutManySkippedDocuments`.

**Still open.** The cost still grows with their number, and the control takes 10 ms. The script now has 60,000, since 20,000 lie at its limit.
To end that, a shard must know the rules of present ids, which lie in other shards' partitions.
