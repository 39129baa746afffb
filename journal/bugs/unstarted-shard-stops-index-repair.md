# A shard that had never run held up every index repair

- **Found by** a tester of the cluster.
- **It showed** as a dead voter that kept its place while `shard add` waited for its hosts.
- **Cause.** The new rule that guards a stand-in's content counted every shard of the membership. 0.3.0 had no such rule.
- **Fix.** A shard that owns no partition is no put's home, and doesn't count. If the placement can't be read, all do.
- **Test.** `TestAShardThatOwnsNothingHoldsUpNoRepair`.
- **Cost.** One more read in each round while a node is gone.
- **Wrong guess.** The first try also counted the next owners, but `shard add` names those before they have run.
