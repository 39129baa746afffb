# What the rules of 0.4.0 cost a search and a revocation

Three runs of each in turn, on 32 cores that ran nothing else: release 0.3.1 (768fb053), and 7b759adb, which has all the new rules but not their reviewers' last fixes. Each run is
`picket bench --warmup 2s --duration 15s --shards 2 --replicas 2 --gateways 2`, with the flags below. No search failed, and no check. Times are in ms, in the order of the runs.

| flags | | 0.3.1 | with the rules |
| --- | --- | --- | --- |
| `--rate 2000` | a search, median | 5.2, 5.1, 4.9 | 5.7, 6.3, 6.1 |
| | a search, p99 | 9.7, 10.2, 9.1 | 9.9, 11.0, 10.7 |
| | a revocation, p99 | 16, 21, 13 | 13, 14, 14 |
| | a retraction, p99 | 24, 29, 22 | 23, 26, 22 |
| | CPU for each search | 3.6, 3.9, 3.6 | 4.0, 4.1, 3.9 |
| `--workload typed --search-box --rate 1000 --event retraction-storm --event-at 3s` | a search, median | 8.1, 10.8, 7.9 | 12.4, 9.8, 8.8 |
| | a search, p99 | 22, 52, 22 | 68, 29, 25 |
| | a revocation, p99 | 18, 52, 16 | 72, 24, 19 |
| | a retraction, p99 | 39, 90, 35 | 95, 57, 43 |
| | CPU for each search | 12.1, 12.5, 11.5 | 15.7, 13.2, 12.9 |

The host held up the second run of 0.3.1 and the first with the rules, which gave the highest figures of the typed workload.

**A search pays about 1 ms at the median, and a tenth more CPU.** A gateway sends 7.3 segments for each search where it sent 6.0, and 16.6 for 13.6 in the typed workload. That fits the trail's second copy,
for which each response now waits, but the rules were not timed apart. Revocations are within the runs' spread.

The bench's loads make no departures, so this says nothing of what they cost a user whom they keep out. [Departures](departures.md) has those figures.
