# Puts go at the pace of the index

**Problem.** Nothing slowed puts while a shard was behind. Eight callers put 40,000 documents three times more, and 30 to 40 s after the last put not one
of 1,581 searches was answered whole: a stale shard's candidates fail the recheck, which multiplies rounds, which starve the indexing. In a storm of reissues the
gateway took in every put and worked on all at once, so they timed out together, an unrelated put waited behind them, and a full lane refused the repeats of those that had been applied.

Both are a queue without a bound, in different places. So there is one regulator, at the gateway, around all of a put's life: from its admission until a majority of its shards has indexed it.

| option | why not |
| --- | --- |
| The index node delays its answer to a stage | The majority comes for free. But the put has been planned and sealed by then, waiting content fills the node's memory, and after 5 s another shard stands in |
| Refuse puts while a shard is over a second behind | What gets in during that second may take ten to index |
| A fixed number of bytes under way | Too few for a load on large machines, or too many for reissues on small ones |
| **What the flow gets through in a second, by Little's law** | Built. Each put that ends gives a rate: the bytes that were under way with it, over its time |

The shard chooses that time, since only it knows whether anybody searches through another gateway. Nodes say it in the answers to probes, so there is no new call, and those of the last release say nothing and slow nothing.

## What each part gains

All on five cores of a busy machine, which the driver shares, so times are rough.

**The pace.** The same script now answers 1,003 of 1,003 searches. With `picket bench --event reindex --client plain --by both`, 500,000 chunks on 1 × 3, 200 searches a second:

| | | | |
| --- | --: | --: | --: |
| searches that failed | 0 | 0 | 0 |
| slowest new version to become searchable, s | 1.2 | 1.0 | 1.5 |
| p99 of a search meanwhile, ms | 911 | 845 | 2,068 |

An earlier pair of runs, before searches had one plan for their rounds, had 0 and 3 partial answers. Their cause was not recorded. A build that logs why an answer is partial later showed two, on 20,000 chunks:

- **The mirror had 100 ms to reach what a shard had seen.** A shard can apply a large put before any fence covers it. On starved cores, all 36 partial answers of two runs were this. It now has a second.
  Eight runs that were not starved had none of these, with either limit, so only a test on a fake clock shows the mend.
- **A search waits 2 s for a shard to index a title that was cleared,** and that is queued behind the re-index. With the version store's replicas paused in turn for up to 400 ms, the shard fell
  1.5 to 3.8 s behind, and one run in four had 6 such answers. I expect that this wait is also the p99 of 1 to 2 s. It is open: a shard would have to index titles out of order.
  [A script](../faults/search/cleared-title-waits-for-a-lagging-shard.py) shows it. The gateway could read the title and wait only if that has one of the words, at the price of a round. To score the document
  itself would not do, since the shard's samples lack the title too. Neither is built: the answer says that it is `partial`, and a longer wait only moves the bound.

**Flows.** With one flow for a credential, its single puts would wait behind its own storm. The regulator, with the puts of retracted documents set apart, took the median of other puts from 1,464 ms to 25,
but left their p99 at 3.2 s, since some of those were of retracted documents too. Setting apart single documents took it to 94 ms. With `--event reissue-storm --pause index-0-0`, no search failed in three runs.

**Refusing, and repeats.** 400 callers retract and put ten documents, give up after 3 s and repeat, for 25 s. The gateway has one core, and one replica is paused.

| | before | after | | |
| --- | --: | --: | --: | --: |
| puts done | 425 | 1,020 | 873 | 960 |
| calls that timed out | 10,113 | 1,238 | 1,254 | 1,144 |
| drained after, s; puts with no outcome then | 57; 0 | 6; 0 | 5; 0 | 5; 0 |
| slowest unrelated put, s | 2.8 | 0.3 | 0.6 | 0.4 |
| p99 of a search, ms; none failed | 93 | 189 | 452 | 313 |

Searches are slower there, on a core that now refuses 300 puts a second and finishes twice as many. I did not find which of those it is. The first column's p99 includes its long drain.

A request's id is in its body, so a put can't be refused unread without refusing repeats too. It is refused from an outline that has only the ids:
1.2 ms against 28 for decoding 1,000 documents of protobuf, and 20 against 132 for JSON.

**A first load.** I first gave a shard that nobody searches a lead of 12 s. 2M chunks on an index node of one core were searchable as soon as before (29 to 32 s, against 28 to 33), but saved
after 23 to 26 s, and not 16 to 18. A shard that has never been searched now holds up nothing: 16 and 19 s. Its versions may then take over 30 s, as before.

**A share of the CPU.** A long loop that has been away for some time now works for a third as long before it yields again. On two cores, beside 4, 12 and 48 busy goroutines, a loop had 36, 5 and 1% of a core,
and has 36, 11 and 6%. A wrong guess: I took this for half of the cure. On a node of one core under three times its load, re-indexing was 30,505 documents without it and 16,507 with it, one noisy run each,
and the node kept up in both. The pool leaves two threads free, so the kernel shares the core out already.

## What failed

**A low priority for indexing** ([the patch](puts-at-the-pace-of-the-index-low-priority.patch)). The follower and the merges get threads of their own, at nice 5. On a node of two cores, the p99 of searches during a re-index was
189 and 117 ms, against 250, 159 and 150 without. That is within the noise, and a thread of low priority can hold up the collector's pauses.

**Halving the cost of planning a reissue.** The profile is flat: no function has over 6% of its own. Marking each sentence once for all spellings, copying chunks only if a spelling changes them, and comparing sets in step
left every mark and finding the same on 567 documents. In `BenchmarkReissue`, on one thread, planning a plain put takes 27 to 51% less, and a reissue after thirty retractions 19 to 34% less. A first reissue takes from a fifth more to a fifth less, and
marking is unchanged within the noise. Halving needs fewer readings of each text, and each reading is there for a way in which retracted text once came back.

## What stands in the way

A re-index runs as fast as the shard can, so searches share a saturated node, and take 5 calls where they took 3.5. Their p99 was over ten times the healthy one with three replicas on five cores, against an aim of 1.5.
The node would have to rest by how long searches wait. Probes come every 250 ms, so a lead much under a second would only hold puts to the least rate.
