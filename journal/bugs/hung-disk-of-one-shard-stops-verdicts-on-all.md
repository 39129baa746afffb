# One shard's hung disk stopped the verdicts on all

Found by an independent check of the pacing of verdicts, run by a model, within an hour of that change. No release had it.

**How it showed.** While one shard's disk hung, documents of another whose first chunks were retracted never got their titles back, and the text stayed on their disk.

**Cause.** A verdict that makes rows stayed under way until every shard had passed it, and all verdicts were one flow.

**Fix.** It waits for its own documents' shards, and each shard's verdicts are a flow of their own.

**Test.** `TestOnlyVerdictsThatMakeRowsWaitForTheIndex`.
