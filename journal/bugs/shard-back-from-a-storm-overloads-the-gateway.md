# A shard that came back from a storm overloaded the gateway

Found by an independent check of stalls, run by a model.

**How it showed.** A shard was paused for 20 s of retractions. Once it was back, searches with a filter overloaded the gateway, and those without took seconds or were refused.

**Cause.** Each filtered search compared the values of all 10,000 documents in doubt, in the place of one plain search, and starved the marking that would have ended the doubt.
The marking itself came late: its four workers all waited for the absent shard, and each document then sat out a pause of up to 10 s.

**Fix.** A search compares 256 at most. With more it gives up its place and waits for the marking. That works on each shard's documents apart, and tries all of a shard's again once one has been read.
Filtered searches after the return took 3.0 s at the median with the first change, and 0.01 s with both.

**Tests.** `TestASearchLeavesManyUncheckedValuesToTheMarking`, `TestAShardThatIsAwayHoldsUpOnlyItsOwnDebtsAndOnlyUntilItIsBack`.
