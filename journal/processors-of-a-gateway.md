# A gateway's processors, and the cost of a reissue

When retracted documents were put again at 2,000 a second, 98% of searches were refused and revocations timed out. Two thirds of the gateways' time was in
`fingerprint.search`. A lane counts a put by its bytes and lets 512 work at once, each on 8 goroutines. Go's scheduler has no priorities, so every hop of a
search queued behind them. The regulator didn't help, since it protects callers from each other, and these had one key.

## The bound

| option | verdict |
| --- | --- |
| Count a reissue as more work in its lane | Not built. The cost depends on marks that aren't read yet, and the next costly write would do the same |
| Let few puts work at once | Not built. A put mostly waits, for 2 s a document if its shard is paused, so a few would stop all writes |
| Threads with a low priority in the kernel | Not built. A starved thread would hold up every collection's pause, and so every search |
| Turns on a bounded number of processors, given up while waiting | Chosen |

Work has half of the processors while anyone has searched in the last second, and otherwise all but one, so a load by night loses little. Go can't take a turn
back, so work on over 256 KiB never gets the last one: one retraction of 54 MiB would otherwise stop all puts for a minute. That needs two turns, so a gateway runs at least
four threads, as an index node runs six. An operator's `GOMAXPROCS` of 2 or 3 leaves searches less than half.

With only this change, nine in ten of the searches in `reissuing-retracted-documents-starves-searches` took up to 12 ms, where its limit is 80.
Inflating a body, TLS, and the search for other files' parts of a retracted one take no turn. Index nodes and stores have their own bounds, which this didn't change.

## The cost

`go test ./internal/gateway/write/loading -run '^$' -bench Reissue -cpu 1`, in ms for one document: medians of six runs in turn, on one idle EPYC core. "Clauses" has 40 short
numbered chunks, and "typed" is the benchmark's, with about 14 of 1 KB. Each row adds one change. The first already has [the marks of clauses](text-in-doubt.md).

| | clauses: retract | reissue | typed: retract | reissue |
| --- | --- | --- | --- | --- |
| before | 6.8 | 5.5 | 4.1 | 7.7 |
| search the document for its title only if that would be withheld | 6.9 | 4.2 | 4.1 | 7.0 |
| a bit set before the map of openings; short marks only between words | 6.8 | 3.3 | 4.0 | 3.8 |
| search text without decorations once | 6.8 | 3.2 | 4.1 | 3.8 |
| spare the regular expressions what they can't match | 3.1 | 2.2 | 3.5 | 3.5 |
| pooled buffers for folding | 2.9 | 2.1 | 3.3 | 3.4 |
| look at words only where a part could begin | 2.3 | 1.9 | 2.2 | 3.0 |

The worst runs were up to 1.8 times the median. The third change gained nothing that these runs can show. Marks and finds on the shared corpus had the same digest before
and after, and `TestShortcutsAgreeWithTheirPatterns` holds the shortcuts. The profile is now flat. Folding and one hash at each position would take about 0.2 ms for the
typed document, so this is still some 15 times the least. The rest is the many readings of each text, and to share them needs another design of `fingerprint`.

A plain put had doubled because each computed the wordings by which feeds' moves were guessed. Those went with the guessing.

In a storm, marking then took 48% of a gateway's time and searching 26%, though one of each costs about the same. Every gateway marked every debt, and saved nothing until 256
were done, by when the puts had paid them too. Now each gateway takes its own share first, in batches of 32. I couldn't measure that by itself: during its six runs the host
was overbooked, and the machine waited 400 to 880 s for processors in each. They put 5,298, 3,365 and 3,146 documents without it, and 5,650, 5,359 and 11,030 with it, and all failed searches, from 9 to 16,000.
The bound can't keep processors that the host takes away.

## The storm

[The manual](../docs/performance.md#a-storm-of-reissues) has the command and today's figures. On 32 cores, three runs of each in turn:

| | 0.2.0 | the bound and the cheaper search |
| --- | --- | --- |
| failed searches, of about 20,000 | 15,272, 17,112, 16,104 | 0, 0, 0 |
| p99 of the worst-served kind, ms | refused | 47, 46, 50 |
| p99 of a revocation, ms | 1,856, 1,706, 1,869 | 33, 30, 34 |
| documents put again | 13,612, 13,660, 13,536 | 9,888, 8,734, 10,477 |

So the writers pay: they got 70% of what they had when they took every processor.

With the marking shared and feeds' wordings gone, against 0.1.2, on another such machine:

| | 0.1.2 | now |
| --- | --- | --- |
| the gateways' CPU for a load of 28,776 documents, s | 24.7, 17.0, 16.8 | 28.1, 21.7, 24.1 |
| failed searches | 12,486, 9,154, 12,018 | 0, 0, 0 |
| p99 of a revocation, ms | 945, 867, 689 | 342, 37, 35 |
| documents put again | 22,278, 25,039, 26,272 | 12,551, 12,546, 11,878 |

That load took 75, 62 and 60 s under 0.2.0, in the runs above. So a plain put costs about 0.4 of what it did, and still 1.3 times 0.1.2's. The storm offers 2,000 documents a
second and gets about 600, which is a miss. I didn't trace the revocation's 342 ms.

One of three runs with a paused shard reported one answer in 27,000 as having wrong text, title, metadata or context. It was for a document that no run writes, and was due as the shard
stopped. A search that can't fetch a neighbouring chunk leaves it out and says `partial`, and the check didn't allow for that. It does now. That fits, but the answer wasn't kept, so it isn't proved.
Those three runs also had 1, 2 and 5 partial answers before the storm began, probably searches that the pause overtook.
