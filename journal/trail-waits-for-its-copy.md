# A response waits for its entry's copy

*Partly outdated: [each entry now goes to one keeper, unless that is late](trail-in-one-trip.md).*

**Problem.** The [second copy](trail-second-copy.md) followed 100 ms behind, and up to 2 s. A gateway that lost its disk just after it had answered
took those readings with it. `audit who` reported a gap, and could not name the readers.

**Rule.** A response waits for the local sync and for the first of two keepers' syncs, which run side by side.

| option | verdict |
| --- | --- |
| One keeper | Each of its pauses would stop every search for 500 ms, and then for a segment's catch-up |
| Two keepers, and the first of any | The nearer usually wins, and is lost with the gateway's zone. So a nearer one counts only once the farther has failed |
| Wait for receipt, and sync later | A power cut that also takes the gateway's disk would lose entries. Not built, since the sync's cost didn't show |
| Send after the local sync | Simpler, but two syncs in a row. It is what runs until protocol 8 is in force |
| Answer without a copy when no node takes it | That is the bug. The read is refused after 5 s. It needs both stores anyway, so some other node is up, also on one machine |

**What sending early broke.** A copy that was further on than the gateway's disk used to prove that the disk had gone back. Now any power cut can leave
that, and would have raised a false `gap`, also hours later if the keeper came back last. So each entry says how far the disk was when it was made, and only that
counts as proof. A disk that goes back by just its last sync now looks like a crash, and the copy has those entries.

**Other choices.** The two keepers are in different zones where possible, or one zone's loss would stall searches. A better keeper catches up before the worse is dropped.
When both have finished a segment, the worse deletes it, or trails would take half as much disk again, on index nodes. The timeout grows while every keeper fails, so that
disks which all take 1.5 s still serve.

**Cost.** `picket bench --chunks 20000 --gateways 2 --rate 500 --duration 20s --warmup 3s --permission-rate 50 --document-rate 20 --recall-samples 10`, with 0.3.1 (768fb053)
and f407bbeb in turn. That commit has other changes too. **The machine was busy:** the load fell from 88 to 35 on 32 cores during the runs, which had 8 of those, shared.
All nodes had one disk. No run had a failure or a violation.

| run | search p50, ms | p99 | p99.9 | revocation p99 | CPU ms a read |
| --- | --- | --- | --- | --- | --- |
| 1, before | 2.24 | 10.08 | 22.26 | 13.46 | 3.54 |
| 1, after | 2.08 | 8.56 | 24.62 | 10.21 | 4.26 |
| 2, before | 1.69 | 6.47 | 10.46 | 8.10 | 3.54 |
| 2, after | 1.46 | 6.04 | 10.17 | 8.41 | 3.50 |
| 3, before | 1.65 | 6.28 | 9.73 | 7.91 | 3.63 |
| 3, after | 1.94 | 7.62 | 14.97 | 8.97 | 4.45 |

I had expected a millisecond more. The latency is within the noise: two pairs got faster, and the worst got 0.3 ms slower at the median and 1.3 ms at p99. The CPU rose by a fifth in two
pairs of three, which two more calls and syncs for nearly every search would explain. At higher rates more entries share them. On one machine a round trip is free:
between zones, each search pays one, less the local sync. That has not been measured.

**A keeper that returns late** (from the review). With two keepers, one often has more than the other. If that one was silent when the chain was ended, its return ended the chain again,
and dated the loss then: a gap of seconds became one of hours. `Chain.Recover` keeps the first verdict and time, unless the entries prove that the disk went back, or are later than that time.

**The signatures that differed.** A chaos run listed five responses with another signature than their clients had got. Decoding both under each of the four secrets settled it: the listed one
was the oldest secret's. Its gateway had started 1 ms before the call, and read the list of secrets 56 ms into it. So the cause is any start after a rotation, and not the lost disk, as was first guessed.
The gateway that answers now signs every showing itself.

## A test that failed once

`TestResponsesGoOnWhenEveryKeeperIsSlow` failed under the race detector, with a wait of 3.15 s. Its setup raced the stream's first write. Usually the chain's header met the slow keepers, and the timeouts had grown
before the first response. If the header got through first, that response paid for two rounds of timeouts (0.5 s and 1 s) before its own 1.5 s. Forcing that order failed 10 runs of 10.
The test now always takes that order, demands that the first response is not refused, and holds the next forty to its old limit. So when every keeper turns slow at once, responses wait up to twice a sync, once.
