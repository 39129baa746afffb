# Verify: freshness without clocks, and the past without the whole state

**Freshness.** The first idea was to compare a write's time with a request's start. But that time is the leader's
clock when it *proposed* the write. A partition can put any delay between that and the acknowledgment, and one
leader's clock may be wrong without any query being refused. Every margin is either a false alarm or proves little.

So the gateway keeps a floor apart from its fences: what it has itself acknowledged, and what its own polls show a
majority to have applied. Any later fence must cover that. The price is a blind 100 ms across gateways.

Evidence: the planted reused fence is caught (1 stale response in 10,800, the one that the test's client saw), and so
is the skipped recheck. The trails of a four-minute `picket chaos` run (seed 1; 31 faults, with skewed gateways, a 20 s
pause and killing everything, but no fault of a gateway's disk) gave 96,245 responses and no finding; 301 had a
floor over a second old. Chaos keeps each node's data under `DIR/nodes/NAME/data`, which I moved to `DIR/data` to start
the cluster again with `picket up`.

**The past.** Replaying forwards needs the whole state in memory, as a mirror does. Instead a batch reads the keys that
it names as they are now, and undoes later changes from a scratch Pebble. Explain uses the same reader, with only the
first later edit of each key, in memory.

All on a machine with a load of 30 to 90, with 300,000 responses:

| step | documents | responses a second | CPU s |
| --- | --- | --- | --- |
| first version | 11M | 2,500 | 112 |
| stamps read once for all batches, from 100 revisions back instead of 1,000 | 0.5M | 13,200 | 99 |
| facts linked by pointer; texts sampled before they are gathered | 0.5M | 17,400 | 92 |
| the same | 11M | 15,500 | 82 |

In the first version each batch re-read the stamps of 1,000 revisions, which just after a bulk load hold 10,000 keys
each. I took that for the cause without profiling the stores. The profile of the second row was mostly cache misses in
maps, yet pointers saved only 7% of the CPU. The trail of a real `picket bench` run (1M chunks, skewed) verifies at
25,000 a second, with 0.15 ms of the verifier's CPU for each.
