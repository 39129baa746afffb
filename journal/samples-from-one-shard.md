# Samples from one shard

**Problem.** A search by words asked every shard twice: for samples, and then for candidates. At twenty shards that is 40 calls, each with a fixed cost of a few
hundred microseconds and its own plan of the user's rows. Each shard also sent seven chunks for each word, so the gateway decoded 140 to keep 32.

| option | why not, or why |
| --- | --- |
| A fixed table of weights | It can't know that "insurer" is common here (`keywords-without-a-leak.md`) |
| One round: each shard scores by its own sample, and gives a bound for the true weights | Rejected on paper. A sample of 32 moves a weight by 2 to 18%, and a short query's best 200 scores lie within a few percent, so the bound would often fail, and each failure scores a shard twice. A long query can't be cut before its weights are known either |
| Order lots by partition, so that the lowest lie in one shard | A rare word's sample still needs every shard, and most queries have one. Small corpora would be sampled by whole documents |
| Sample whichever shard a hash picks | Scores would depend on the layout, and no checker could work them out |
| **Sample a sixtieth of the documents** | Chosen. Partitions are dealt out in turn, so one shard has the whole slice if the shards number 1 to 6, 10, 12, 15, 20, 30 or 60. With other numbers more are asked, and the scores are the same |

So the usual search makes 21 calls and not 40, and only one of them comes before the fence is back. It is still two rounds, but the first waits for one
shard and not for the slowest of twenty.

A slice must stand for the rest, so it needs 4,096 visible chunks. Someone who sees under about 250,000 falls back on all the documents, which is a third round: that is the
contractors, whose searches cost least. Whether a slice suffices follows from its own rechecked sample, so nothing hidden decides it.

**What it costs.** Words in under one visible chunk in 4,096 to 100,000 may all weigh the same, since the slice has none of them. I could not measure that on
Cranfield, which is too small ever to use a slice. Those words are also kept when a long query is cut, without counting towards its sixteen, since they may be either the best words or
misspellings.

**The cut** needs a weight for every word of a pasted page. The release looked at the first 64 only. Now 512 are weighed, with smaller samples so that a query never
has over 2,048 chunks rechecked. On one shard that takes 13 ms for 500 words, against 0.7 for the usual query.
