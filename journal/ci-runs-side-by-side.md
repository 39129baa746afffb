# CI runs what computes beside what waits

**Problem.** `.ci/run` grew from 24 to 41 minutes on 32 processors. It had five stages, and each lasted as long as its longest step, which was often a package whose tests ran one by one.

## Where the time went

These are from two or three busy processors, so they show proportions.

| tests | seconds of CPU |
| --- | --: |
| `importer` | 745 |
| `shard` | 450 |
| `nearest`, and about five times that with the portable kernel | 125 |
| A seed of the simulation | 0.7 |
| The stories that the planted simulation tries first, for each of 15 bugs in turn | up to 16 |
| 21 random tests of `e2e`, one at a time, in 312 s | 200 |

So no test was large enough to be worth shrinking. The processors were idle.

In `e2e`, eleven tests were serial but had parallel subtests. Go finishes such a test before it begins any other, so each had the machine for its two or three clusters.
Two more compiled most of the product before they called `Parallel`. And sixteen builds with an edit were of five different binaries.

## What changed

| change | why it is safe |
| --- | --- |
| Linters, the planted simulation and the portable kernel run at `nice 19` from start to end | They use no clock |
| The packages in `COMPUTING`, and the slowest under the race detector, run at `nice 10` | A shard's tests wait 20 s or more for a merge. So they start after the builds, and outrank the row above |
| `make connect` and the planted clusters run beside all the stages | They have a few clusters between them |
| Debian's packages are installed beside the builds | |
| Those thirteen tests of `e2e` are parallel, and each edited binary is built once | |
| `e2e` has a cluster for every two processors, not three | A cluster averages 0.6 of one, and on two processors it has always had only one |

The same packages run as before, with the same seeds. No gain was measured alone.
[More clusters at once had been rejected](why-ci-refused.md#time), for fear of load. If `e2e` begins to fail by chance, suspect that first: `slots` in the rig.

## Tests that had been loosened

| test | verdict |
| --- | --- |
| `TestWhatAStaleShardStillAllows…` excused a partial answer after 29 s | Its binary now lets a shard lag for an hour, and every answer must be complete again |
| The first response beside a slow keeper may wait 9 ms, not 2 | Right, since only the lead is called at first. But it was allowed where the slow one is not the lead, and no longer is |
| The checker's `bestHoldsItsPlace` | It passed a page whose nearest chunk was in the second result's document. It no longer does, and three stories test it |
| Recall while segments change engines: 380 of 400, for 9 of each 10 | It would have passed three times the loss. Now 3,940 of 4,000, where runs differ by one or two and the worst has 3,965. The misses are not near-ties, as its comment had said |
| Recall among crowded rows, and with tables, over more searches or fresh tables | Right: the same limits, on a better estimate |
| Chaos moves nothing during `finalize` with a short history | Right for the checker, whose model can't know which release judged a move. `TestMovesByHandDuringFinalize` now has such moves, though without faults |
| The gate's stand-in mirror got a lock for its writes | Its reads needed it too, since `CatchUp` leaves a goroutine behind |

## Chance

- The chart's upgrade was tested with a delay of 1 s, though a call to an old address takes 3 s. It now has the 5 s that the values ask for, counted from when the controller has published the address.
- `TestAnEmptyReplicaStartsFromAPeersSegments` waited until a segment was saved, but a peer offers it a step later. It now waits for the offer.

Neither was seen to fail. They were found by reading.

`TestSearchesByWordsAreRightWithLongVectors` needs more than ten observations of two rules, and had one of each on a single processor.
I first let a run go on until the checker had counted enough. That was wrong: the checker judges nothing past a call that is still open, and its counts stood still for 40 s.
Now the load's weigher also asks for one result, and makes up 15 such answers if its time was too short. One processor then gave 15 and 17. It still fails the run's floor of answered searches, which is a promise, and stays.

## The first whole runs

On 32 cores with a warm cache, the script passed in 18 and 15 minutes. The third run, on the same product code, failed three tests:

- The test of claim files retracted from version 1, which a file that was renamed after a restore doesn't have. It now names the version that it read.
- The twin clusters of the confined key differed in a hold's `partly_erased`, when the hold came after a retraction that only one had erased yet. The services' order was random, and the hold now comes first.
- One of the chart's pods was never scheduled, after being turned down at first. The likely cause is that the scheduler missed the binding of its claim, which wasn't reproduced. It now tries such a pod again within 30 s.
