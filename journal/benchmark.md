# The benchmark's design

## Checking runs on a cluster that earlier runs changed

A full load is dear, so many runs share one, and each leaves it churned. The checker must know the state exactly.

| option | why not, or why |
| --- | --- |
| A state file of the churn so far | A run that is killed leaves writes of unknown outcome, and the file has to follow the driver between machines |
| Undoing the churn at the end | The same, and version numbers can't be undone |
| Reading the stores at the start | The model would start from the word of the system that it checks |
| **Resetting at the start** | Chosen. Churn draws from a fixed pool (45,000 relationships, 20,000 documents), and each run first writes all of it |

Only the last was built. It needed content to be a function of an *edition* that the driver picks, not of the version
number that the store picks; the put's response ties the two. The price is that the Zipf tail of document changes ends
at 20,000, and that each run starts with those documents in young segments.

Each key has one write out at a time. Then its history is ordered with no further thought, and every flip is a real change.

## Full answers

"Returns `limit` results whenever the user may see that many *indexed* chunks" can't be checked at the snapshot, since
new grants may be late. The check uses a *steady* view instead: every toggled wall, no toggled grant, no volatile
document. It is a lower bound that holds at any snapshot, so it needs no guess at the lag. It also judges `not_found`,
which carries no snapshot. A short answer that lacks only recently granted chunks shows in recall alone.

## The recall pass

I guessed that making the vectors would dominate. It takes 0.28 µs a chunk. With 200 samples of each kind, about 240
samples see each chunk, and their float products dominated: 15M chunks took 33.5 s on 4 cores (9 µs a chunk). Screening
with the index's byte kernel, under a proven error bound, and scoring the survivors in plain Go took 11.4 s (3 µs).
Scores are still checked without any kernel.

## The driver

Pacing sleeps in `select(2)`, because Go's idle timers round up to a millisecond, which would count as latency. The log
of answers holds no pointers. At 15,000 searches a second the driver took 3.1 cores, on a machine with a load of 69 on
32 cores. In the same conditions gRPC collapsed, on the client's one HTTP/2 connection to the one gateway; I did not find
out which end gave way.

Right the first time: the model, a naive twin over the requests' names, and the first real cluster agreed without a
fix. That is weak evidence that the checks bite, so 17 planted faults in the twin are tests.

## Being fair to PostgreSQL

All at 1M chunks on 4 pinned cores of a machine that other work kept at a load of 40 to 160.

| tried | result |
| --- | --- |
| HNSW with m = 16, ef_construction = 64 | Managers needed ef_search 1,000 for a recall of 0.95. With m = 32 and 100, ef_search 100 gave 0.976 |
| HNSW for staff, who see 3% | Recall 0.93 at ef_search 200, and 34 ms of CPU a search against 20 ms with their exact plan |
| A bitmap scan, or a covering index, for that exact plan | 18 to 29 ms, like the plain index scan |
| One graph over all chunks | 200 document changes a second are 2,200 inserts into it. After 10 s of that, writes were acknowledged 36 s late at the median |
| Rewritten chunks outside the graph, searched by granted folder | Writes kept up, but managers waited up to 1 s |
| Rewritten chunks outside the graph, scanned under the graph's tenth score | Chosen |

## Can the SpiceDB comparison fail?

With `parent->barred` taken out of the schema's `doc`, 3 organisations gave 388 disagreements.

## A busy machine spoils a ramp

The first ramps ran at a load of 110 to 160. PostgreSQL then missed 80 ms even at 20 searches a second without churn,
and Picket held 3,000 without churn and 1,000 with it. The docs give the second ramps, at a load of 30 to 85, beside a
comparison at about equal CPU, which depends less on the neighbours. The aim of 20× is met narrowly by that one (22×).

**Run again on a quieter machine**, at 1101f64, both sides did far better, and the busy figures had been unfair to PostgreSQL: it
held 120 a second with churn, where it had held none. Picket held 8,000, against 2,000. `docs/peers.md` has only this run.
