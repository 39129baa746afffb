# When a node is warm, and when it almost fits

**The problem.** At full size, 81% of the first run after a load had no full answer, since nodes began to warm only then. Later, three or four shards of twenty held up every search, and their nodes took thousands of major faults a second.

## Warmth

**The rule.** A shard warms whatever is cold, without being asked. It is not ready until then, and answers all the same.

| question | options | chosen |
| --- | --- | --- |
| What does a cold replica do with a search? | Refuse it, as after a restart; be a flaw that gateways avoid; count as four times as slow | The last. A refusal makes answers `partial` when all are cold, and a flaw gives one warm replica the work of three |
| During a bulk load? | Warm each new segment; wait for the merges; wait until rows stop pouring in | The last, or a search. Merges would undo the first, and the second leaves minutes of cold traffic |
| Is a node ready during that load? | | Yes, and it counts as merging. Hours of failed probes would stop rolling restarts, and page somebody |
| For which searches, if there has been none? | | Words, which cost most when cold. After five seconds of only vectors it frees that memory, and leaves a note for the next process |

Until the upgrade is finalized, a node still refuses after a restart, since an older gateway doesn't know what cold means.

With 300,000 chunks of 1 KB, the first 5 s at 100 searches a second cost the index 1.8 s of CPU before, and 1.0 s after. Later ones cost 0.9 s.

A healthy cluster showed no change beyond the noise of a shared machine. With 200,000 typed chunks at 200 searches a second, the index took 2.0 to 2.4 ms a search before, and 2.0 to 2.6 after.
The load was merged after 24 to 33 s before, and 26 to 31 after, warming included.

**Left as it is.** A merge's result is installed cold, and not warmed first: at full size the memory for its copy is free only once its inputs have gone.
`picket status --wait` can pass in the second after a load's last put, before the node counts as warming.

## Memory

A node copies only what it has room for, so one that almost fits has no memory pressure. What it left out was simply what came last: all of the smaller segments.

- **Texts go first.** They are a third of a file, and a search reads a few dozen rows of them. Lists, directories and the dictionary of every segment come before any text, and take its place after a merge.
- **A search doesn't fault on them.** Once a file has lacked room, the rows of a batch are looked up with `mincore`, and the absent ones read side by side while the search gives up its core. A result's text that is absent is left to the gateway's fetch. A node that fits pays one load of a flag.
- **No sweep that can't fit.** Reading more than the page cache holds, in order, pushes out exactly what is read most.
- **It says so.** The warning goes by the bytes without a copy, and by the rate of faults and of those waits.

None of this has been timed under a memory limit yet. The tests give the shard a smaller budget, and drop its files from the page cache.
