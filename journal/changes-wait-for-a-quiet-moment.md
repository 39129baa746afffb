# Changes wait for a quiet moment

**Problem.** A change to a shard's hints restarts the searches that it overlaps. An auditor's costliest calls work for 14 ms, each of twenty shards applies changes ten times a second, and a search waits for the slowest.

**Chosen.** A change waits until no search runs. Searches don't wait for it meanwhile, and revocations never wait for shards. A prototype took the slowest of twenty shards, for a costly call, from 21–28 ms to 15–17, and made changes 1.3 ms later.
I did not time it again.

The prototype let each change wait 200 ms. On a node that is never quiet, a load of many small steps would then crawl, just when the node is overloaded. So one wait ends after 50 ms, and over time waits take at most a fifth of the updates' time.
