# The quorum fence against ReadIndex

**Problem.** Every search needs a revision that covers all acknowledged writes. Raft's usual answer is ReadIndex at the
leader. The quorum fence polls all replicas instead, and makes writers pay one more round trip.

**Method.** `BenchmarkFence` at 39aba5c: five replica processes with `GOMAXPROCS=2`, TLS on loopback, 3,000 fences a
second of each kind at the same time against the same replicas, 20 s, the fault after 1 s. Both kinds go through the same
`fence.Fencer`, so both share rounds. ReadIndex asks again and looks for a new leader every 20 ms. One run, at a load
average of 50 to 100 on 32 cores; running side by side is what makes the two comparable. Milliseconds, p50 / p99 / worst:

| | quorum | ReadIndex | write acknowledgment |
| --- | --- | --- | --- |
| no writes | 0.50 / 2.6 / 12.5 | 1.83 / 7.5 / 15.2 | |
| 500 writes a second | 0.73 / 4.5 / 14.5 | 4.21 / 56 / 225 | 5.0 / 65 / 231 |
| leader killed | 0.64 / 3.5 / 20.1 | 3.28 / 758 / 961 | 4.0 / 773 / 970 |
| leader paused | 0.62 / 2.7 / 10.4 | 2.92 / 576 / 772 | 3.7 / 594 / 798 |

**Reading it.** The second row is unfair to ReadIndex in one way: it passes through the Raft loop, which blocks in each
sync, so it inherits the writes' tail. Asynchronous log writes might bring it near the first row; I didn't try. The first
row has no such handicap, and ReadIndex still takes three times as long. In the last two rows it waits out the
election, and the quorum fence shows no trace of one.

**Choice.** The quorum fence. ReadIndex is used once in a replica's life, to catch up after its start. Serving it to clients
exists only in `internal/store/readindex_test.go`.
