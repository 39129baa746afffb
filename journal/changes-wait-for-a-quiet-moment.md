# Changes wait for a quiet moment

**Problem.** A change to a shard's hints restarts the searches that it overlaps. An auditor's costliest calls work for 14 ms, each of twenty shards applies changes ten times a second, and a search waits for the slowest.

**Chosen.** A change waits until no search runs. Searches don't wait for it meanwhile, and revocations never wait for shards. A prototype took the slowest of twenty shards, for a costly call, from 21–28 ms to 15–17, and made changes 1.3 ms later.
I did not time it again.

The prototype let each change wait 200 ms. On a node that is never quiet, a load of many small steps would then crawl, just when the node is overloaded. So one wait ends after 50 ms, and over time waits take at most a fifth of the updates' time.

## Left for now

At full size the gateways limit searches by words, and index nodes are about a third busy but for those whose hosts steal their time. So three further steps on the shard were not built, and none of them was measured again.

| step | the prototype's gain | why not yet |
| --- | --- | --- |
| Applying changes once a second | 3.7% of a core | A staler shard proposes more chunks that fail the recheck, which costs the gateway rounds. A second's rules would also stop searches for about 4 ms at once. It needs a run at full size that counts both |
| Splitting calls of over 2M rows | a costly call's p90 from 12 ms to 7.7, given an idle core | The shards that set the tail have no idle core |
| Keeping plans, and bundling bounds | 15 to 20% of the engine, expected | About 150 MB, on nodes that have 700 left |
