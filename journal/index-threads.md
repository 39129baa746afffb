# More threads than cores on an index node

**Problem.** A contractor's search must not wait for an auditor's. With `GOMAXPROCS=2`, one wide search and a merge
fill both threads. Go then polls the network only every 10 ms, so a priority queue wouldn't even see the short call.

**Options.** A separate lane for wide searches needs their cost before they run, and doesn't help against merges.
`runtime.Gosched` in long loops doesn't poll the network while goroutines are runnable. Neither was built. More
threads than cores leaves the choice to the kernel, which favours a thread that has just woken.

**Measured** on one shard of 7.5M chunks, pinned to two cores, at 1,000 searches and 200 document changes a second,
15 s a run, alternating. The machine's 32 cores were at a load of 50 to 150 from other work, so only the direction
counts. Contractors, end to end:

| search workers at 2 and 6 threads | p99 at 2 threads, ms | at 6 | index CPU a search at 2, ms | at 6 |
| --- | --- | --- | --- | --- |
| 4 and 12 | 19.4, 11.8 | 10.4, 8.5 | 1.06, 1.04 | 1.12, 1.15 |
| 4 and 4 | 11.5, 16.4 | 9.8, 9.3 | 0.94, 1.07 | 1.06, 1.10 |

Six threads won all four pairs, for about 8% more CPU. The node now raises `GOMAXPROCS` to 6 unless the operator set
it, and leaves two threads out of the search pool. Four wide searches at once still make a fifth wait.

A first attempt measured nothing: the pinned node got a quarter of one core, and shed half of the searches.
