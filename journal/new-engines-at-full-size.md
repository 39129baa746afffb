# The new engines at full size

## The questions

One machine now predicts 19 ms of CPU for a typed search on the reference cluster, between 17 and 22, where the must is 20. That sum has a shard of 7.5M rows, and a gateway
with its true share of the load over twenty small shards. The same sum gives 41 for 0.2.0, where 42 to 44 was seen. It can't answer these:

1. What do packets cost when they cross a network, and do six gateways then carry 3,000 a second inside 80 ms?
2. What does the churn cost sixty full index nodes? It is the sum's widest doubt.
3. Does a node of 8 GiB keep its postings in memory, and live through a load and a restart?
4. What does the loss of a third of the machines do to the p99?

Each needs full shards on machines of their own, so the smallest cluster that answers them is the reference one.

## The first cluster

It was 20 × 3 in three zones, with six gateways, on virtual Zen 4 machines. The draw was poor: under load the mean index machine lost an eighth of its time to other tenants, the worst over half,
and so did two replicas of the permission store. A search that does no work had a p99 of 28 ms. Loading took 16.7 minutes until saved and 19.2 until merged, at the permission store's pace.

**The first run, with the churn, answered 660 of 3,000 a second, and acknowledged no revocation.** None of its 48,018 answers was wrong. It had four causes, and one machine had shown none of them:

| cause | how it showed | where it is mended |
| --- | --- | --- |
| A leaver of a group read all 25,000 walls against it | The permission store's profile | [leaving-a-walled-group.md](leaving-a-walled-group.md) |
| Gateways were compacting their index of history, long after the load | 45% of a gateway; 11 cores in all, at any rate of searches | 71fbbc89 |
| The client's new regulator took slow moments for a queue | It refused 78% while the index was a third busy | 9b241f98 |
| Bounds were still being made, 75 s after the first words | A node's anonymous memory | da6555e5 |

These runs came next, at bb2db495, warm, for 20 s each. They had no churn, so their answers weren't checked. Gateways were still compacting.

| searches a second | failed | p50; p99 of staff, ms | p99 of auditors | the index's CPU, ms an answer |
| --- | --: | --- | --: | --: |
| words, 1,000 | 0 | 32; 62 | 128 | 20.5 |
| words, 3,000 | 0 | 67; 151 | 347 | 15.7 |
| the search box, 1,500 | 3% | 90; overloaded | overloaded | 30 |
| words and a vector, 1,500 | 42% | overloaded | overloaded | 77 |
| a vector, 3,000 | 0 | 61; 262 | 695 | 18.6 |

**The prediction was wrong by a factor of two where it seemed safest.** A call's engine took 590 µs here, against 280 on our own Zen 5. It waits for memory, and these hosts' memory is slower and shared.
No node ran out of memory: each locked 4.3 GiB of postings, and had 0.7 to 0.9 left. A restart of all nodes was healthy after 73 s.

One more fault is open. `picket revoke` of such a membership keeps the walls, by copying all 25,000 to the member, and each later membership of that user reads them again. A loop over the twenty groups
didn't end in ten minutes, and searches beside it were shed. I didn't time one step by itself.

## The questions for a second cluster

The first never ran well with the churn, so questions 2 and 4 stand. And do the changes above hold where their faults showed?

## The second cluster

[The manual](../docs/performance.md) has its figures. The runs were of db4ff4da, but for the zone's and the last three at 3,000 a second, which were of 1f928db0. Of 1,083,220 answers none was wrong, and the 67 that
were compared with exact search were identical. All four causes were gone: revocations took 25 to 32 ms at the median, and a gateway 2.9 ms a search.

**How far to trust it.** This draw was Zen 5, so the two clusters can't be compared. 0.2.0 wasn't run in turn: I didn't load a second corpus beside the first. One gateway lost 60% of its time to other tenants. I replaced it after
the first run, and the new one lost 56%. That first run began 80 s after a restart, and the p99 of its first two seconds was 500 ms. In the last, the driver's own machine lost a third of its time, and sent searches up to 775 ms late.

| question | answer |
| --- | --- |
| Packets, and six gateways | They carry 3,000 a second with their machines 55% busy, a third of it for the network. The tunnel sends five segments for each of a gateway's, so bytes count as well as writes |
| The churn | With it, the index takes 13.4 to 14.4 ms a search, and the stores 1.7 to 2.0. I didn't meter it apart |
| Memory | No node was killed. Each has about 0.8 GiB to spare, and a few had hundreds of major faults a second |
| A zone | The median went from 27 ms to about 40, and a usual second's p99 from 68 to 120 |

**CPU meets its must, and the p99 misses by 10 to 36 ms.** A usual search spends 19 ms on the index's two rounds, 11 on fetching text, and 2 on the trail. Contractors, whose searches cost least, have the highest median, and a p99 of 82 to 103.
So their time is rounds and not work; top-ups are my guess. Auditors' is work. Next I would look at contractors' rounds, at the round for text, and at steering clients from a slow gateway.

**When the zone came back,** 166 answers were incomplete in one second, the one in which its gateways became ready. I infer that they had reached the stores, and not yet every shard.
