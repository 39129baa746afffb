# A costly search by words is striped across replicas

**Problem.** The p99 that counts is the auditors'. After [the work on the slowest calls](hybrid-streams-its-signs.md), one in a hundred of their hybrid calls still worked for over 20 ms, after a pilot of 8,
and a search waits for the slowest of twenty. What is left of those calls is work in proportion to the rows.

| option | |
| --- | --- |
| Borrow the node's other core | Searches by words already can, and now do from 2M rows, not 8M. But at the peak that core is seldom idle. Not timed again, and not built for hybrid search |
| Share as a search by vector does | That takes a second round, and relies on each replica's own random cells |
| Each replica takes a third of the documents, by their hashes | Those are scattered, so each would still read every tile and bound. Not built |
| **Each takes stripes of the largest segment's rows** | Chosen |

**The design.** Replicas copy their large segments from one another, so the rows are the same. A stripe has about 65,000 rows and ends between documents, and a replica takes every third, so a library is dealt out evenly.
Each also searches all its small segments. A reply has a hash of the divided segment's contents, in their order. If the hashes agree, the best of the three lists are the list that one replica would have given.
If not, that shard is searched whole in a top-up, and is left unstriped for 10 s. Any replica can take any stripe, so hedges and retries work as they did. A replica of the last release searches all, and that reply stands alone.

**Which searches.** Those whose pilot ran out of time, so the gateway guesses nothing. One with operators is not striped, since it is refused by a census of all its rows.

Thread CPU in ms for 600 hybrid searches by auditors, on 7.5M rows. The floor is what a pilot had found in the time.

| the pilot's time | mean | p99 | common phrases' slowest |
| --- | --: | --: | --: |
| no limit | 3.5 | 18.3 | 31.6 |
| 8 ms | 3.7 | 20.6 | 38.8 |
| 4 ms | 3.8 | 23.8 | 36.0 |
| 2 ms | 4.2 | 22.8 | 35.6 |
| 4 ms, and one contiguous third of the rows | 1.4 | 8.1 | 12.2 |

So three replicas do about 12% more in all, in a third of the time, and a short pilot costs little. But a striped search makes 60 calls, and the gateways are the scarcest CPU. By the pilots' times, 4 ms would stripe
over a tenth of hybrid searches. **The limit is now 6 ms.** Of 2,500 pilots, 72 took longer with a vector, and 8 by words alone.

**A wrong start.** I first went by the time alone. But a busy host holds cheap pilots up too, and to triple their calls then would feed an overload. So the pilot must also have done eight of the stretches of work after which a search
yields. Over nine in ten of the truly costly ones had done that in their 6 ms, and under one in ten of those that take 1 to 2 ms ever do.

**That was not enough.** At full size a call is twice as slow, and a hybrid search made 35 segments against 10 by words. On 3M rows, 371 of 2,500 hybrid pilots did over eight stretches, where 80 took over 6 ms. So a slow host
could stripe one search in seven, and more on larger shards. It also cut its cheap pilots short, which gave every shard a low floor just when it was busiest.

| stretches of work | 8 | 12 | **16** | 24 |
| --- | --: | --: | --: | --: |
| pilots that do more, of 2,500 | 371 | 198 | 98 | 31 |
| their median ms by then | 3.2 | 4.3 | 5.3 | 7.1 |

**Now no pilot stops before 16 stretches,** so the host's speed can't add a striped search. The price is that a costly pilot lasts longer on a slow host, as does one whose work is undercounted: one of 5,000 took 30 ms.
**Stripes are also paid for,** at one extra call in ten, so at most one search in twenty has them, after a burst of 25. Where all are costly, no replica is idle anyway.
The shards' own budgets would have striped each search on some shards only, which has the cost without the gain.

**Checked** by chaos and the bench, on a build that striped about every other search from 64 rows on. There was no violation, with 425 shards' replies joined and 635 that didn't fit together.
Such small segments differ between replicas far more often than large ones. **It has not been timed on a cluster.**
