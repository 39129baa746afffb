# The race detector

Shards are searched without locks, yet up to 0.2.0 nothing had run under `-race`.

## What the first run found

It covered every package but the importer and the lab, and a cluster under three minutes of `picket chaos` with every kind of fault.

| reports | where | verdict |
| --: | --- | --- |
| 201 | Erasure overwrites a dead row's code, signs or scale while a search scores it, in `nearest` and `long` | Intended; see below |
| a crash | `kernel.regard` cast a slice shorter than one target value to a pointer that reached past the allocation | Never dereferenced, but against Go's rules. It now returns nil |
| 2 | The fake file of a witness's test, and the fake shard of the search tests | Faults of the tests. Both now lock |
| 0 | The cluster | |

The guess beforehand was that the gateway's loops and the mirror would have most. They had none.

## Erasure beside searches

A row is erased only once its slot is dead, and both engines ask the filter after they have scored a row. So a score from half-erased bytes belongs to a row that the
filter then refuses. The bytes are plain numbers of that row alone, for which Go's memory model promises one of the written values.

| option | cost | verdict |
| --- | --- | --- |
| A read-write lock for each segment | A waiting writer blocks new readers, so every erasure would queue searches behind the widest one under way, which takes tens of milliseconds | Not built |
| Copy the segment, erase the copy, and swap | 800 MB for a large segment, which [erasing in place](erasing-in-place.md) exists to avoid | Not built |
| Leave the shard out of the detector's run | The one lock-free package would go unwatched | Rejected |
| Put those writes in three small `//go:norace` functions | None at run time. A change that asked the filter before scoring would not be reported | Chosen |

## What CI runs

All of the shard's tests took over 23 minutes of CPU under the detector before they were stopped, and those of `nearest`, the fingerprints and the permission store 100 to 225 s each. The last
three have little or no concurrency, and `nearest` is reached through the shard. So `make race` names its packages, and the shard's tests that search during changes.

With 32 of the store's tests at once, the process stalled for 3 to 7 s at a time, leaders changed, and one or two tests failed in each of two runs, with no race reported.
With four at once they pass, unchanged.
