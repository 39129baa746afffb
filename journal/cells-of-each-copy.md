# Each copy of a shard has its own cells

**Problem.** [Random cells](recall-for-every-question.md) made recall the same for every question, but a walk must reach 99 in 100 marginal rows, and so reads a fifth of them.
On a shard of 25M rows an auditor's call took 4 ms on clustered vectors and 10 on uniform ones, on one core of a node that has two. At full size auditors missed 80 ms.
A shard has ten copies there, and all had the same cells, since a merge is made once and copied.

Six independent tables need each reach only half of the rows, and that takes a hundredth of the cells. All figures are from a Zen 5 at a load average of 30 to 55.

## Where the cells come from

| option | why not, or why |
| --- | --- |
| Seed by the node's name; serve with a peer's cells, and remake them in the background. The design's | Not built. Replies must name a seed for each segment, files and memory differ, and erasure must reach both. And by arithmetic, 60 core-seconds on 54 nodes every half hour is 0.6 ms a search, more than sharing saves |
| Remake them, and write the file again | Not built: 3 GB written and 3 GB shredded on each node, after each merge |
| **Never save cells, and draw a fresh seed whenever a segment is merged, copied or opened** | Chosen. No two copies can share a seed, so none is sent or counted. Files shrink from 118 to 96 bytes a row, and erasure no longer patches tiles all over them. A copied segment takes over only once it has its cells |

That needs cheap cells. Directions are now 32 Walsh-Hadamard bases with random signs, under one random rotation. A transform finds the best basis for 16 rows at a time, and one panel's products
the direction in it. The residuals' bits have a kernel too. The old test of the reach passes with its limit unchanged, and walks cost the same within the noise.

| | before | after |
| --- | --- | --- |
| µs of CPU to put a row in its cell, in turn | 2.35, 1.96, 2.00 | 0.54, 0.42, 0.48 |
| opening a saved shard of 25M rows, s | 2.3, on four cores | **8.2; 11.0 on two** |

I had expected 0.2 µs. The transform is 40% of the time, and about half of its first pass is the compiler's arithmetic of addresses. A product of two half-length codes would be quicker still, but by calculation its
rows have a cosine of 0.415 with their cells, against 0.44. Making cells is 11 core-seconds on each node after each full merge, or by arithmetic 0.13 ms a search on the reference cluster.
It works 1 ms in 3 while searches arrive. I didn't time searches during it.

## Who decides to share

The design has the gateway remember each user's cost. But there are 450 auditors and several gateways, so in a short run many of their searches would be first ones, and those set the p99. It also knows nothing of a filter.
So the replica decides, and the gateway makes a second round. That costs a round trip. In return the second round has a floor from all the shards, so its calls cost 0.6 of the first and bring few passages.
I didn't build the single round.

That floor leaked at first. It comes before the recheck, so a stale replica's forbidden chunk may set it, and the engines raise to the floor an exact score that falls just short of it. So a chunk that the user may see could be returned with the forbidden one's score: among near-duplicates at the floor, 140 of the engine's 200 answers had a score equal to it. The gateway now keeps from the second round only what is above the floor. Dropping such rows in the engine instead would let a top-up lose the very winner that set its floor.

A shard of 25M clustered rows with real permissions, in µs: the first call; each other; all together. The floor was the shard's second best, as it about is with six shards. One table stood in for all, which gives costs and no recall.

| copies | staff | manager | auditor |
| --- | --- | --- | --- |
| 1 | 480 | 2,400 | 3,823 |
| 2 | 491; 328; 818 | 957; 687; 1,644 | 1,547; 1,040; 2,587 |
| 3 | 354; 264; 881 | 685; 537; 1,759 | 939; 605; 2,150 |
| 4 | 353; 276; 1,182 | 507; 316; 1,455 | 559; 377; 1,690 |
| 6 | 280; 201; 1,286 | 387; 250; 1,636 | 459; 280; 1,862 |

The planner's costs leave out scoring, and at first it shared only a tenth of managers' searches. With that counted it shares three quarters, among three or four copies, and auditors' among six.
Managers then cost 1,306 against 1,720, and auditors 1,513 against 4,517. **Over the workload's mix that is 67 µs of a call's 606, and messages take it back.** Sharing buys waiting time, and no CPU.

## On a running cluster

`picket bench --chunks 6000000 --vectors uniform --rate 800 --duration 25s --permission-rate 80 --document-rate 8`, on one shard of three replicas. All nodes and the driver shared four cores, so shares competed with each other.
The same build with the gateway offering no copies ran in turn. Each run has about 190 auditors' searches.

| | alone | shared |
| --- | --- | --- |
| auditors' median, ms | 10.7, 9.5, 9.3 | 6.0, 6.4, 7.7 |
| their p99 | 30, 31, 32 | 13, 25, 22 |
| staff's median, which shows the noise | 4.2, 3.4, 3.4 | 2.7, 2.8, 3.6 |
| CPU a search, all nodes | 2.74, 2.62, 2.64 | 2.34, 2.39, 2.68 |
| auditors' recall | 0.987, 0.981, 0.983 | 0.980, 0.982, 0.981 |

With one replica paused for 8 s and another then killed, no search failed, auditors' p99 was 54 ms and their recall 0.979. A cluster of 3d7133f8 with 3M rows was then run with two of its three replicas and its gateway on this code,
purged of a document, and put back. Recall stayed above 0.98, no answer broke a promise, and the purge left the new nodes' files without cells. **Full size was not run.**

## Staff, and fitted cells

A member of staff's call took 430 to 600 µs. The stream of signs is 56% of it, at the speed of memory; codes at random 14%; the filter 7%; the plan 4%. **Nothing here made it cheaper.**
Reading only the query's 24 to 28 largest components would by my estimate save 15% on clustered vectors, and [it saved nothing](global-bar.md#bit-planes-built-and-dropped) on uniform ones.

I didn't build fitted cells with a tripwire. The tripwire is a walk that reaches 7 rows in 10, which is the first call of three copies above. So even if probing the fitted cells were free, staff would pay 354 µs of 480, managers 685 of 1,306 and auditors 939 of 1,513.
That bounds the gain at about 1 ms a search, most of it on staff, where the prototype found none. It would cost 24 more bytes a row on nodes that are short of memory, k-means after each merge, and a worst recall of 0.966.

## Mistakes

- The exam at first gave every kind of question the same query vectors. An auditor then saw the rows that were planted for other kinds, so usual questions had hidden answers. Picket's figures looked only a little better. It showed when FAISS needed 2,396 probes for them.
- The first hook gave a call two ways to accept a reply. The sampler wrapped the one that was no longer called, and the package's tests didn't notice.
- FAISS by inner product reached no useful recall on learned vectors, and by distance it does. Its fast scan also sizes its tables by the index's `nprobe`, whatever the call's parameters say.

**Tests replaced.** `TestErasedRowsLeaveTheFileAndNoOthersDo` and `FuzzLoad` no longer look at saved cells. `TestErasingRidsAnOlderFileOfItsCells` covers the files that have them.
