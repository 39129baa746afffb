# A shard takes changes in less often

**Problem.** At full size the churn and idling cost each index node 15% of a core, which is 3 ms of a search's 16. In profiles a third of that was paid for each batch, whatever its size:
a tree of folders, a segment of one document, and the merge of that. Trees also decide when a million folders are ordered again, which by arithmetic was every 11 s.

**Choice.** In a steady stream, a feed holds what it reads: rules for 500 ms, and versions for 300 ms or 16 records. It holds nothing while writes are few, a caller waits for the index, a partition loads or memory is short.

**Method.** One shard with 400,000 typed rows and a million folders, under all of the permission churn and a twentieth of the versions. Its three replicas ran different builds side by side, for 40 s. The machine was busy. Figures are % of a core.

| rules; versions are held for | the process | in another run | without searches, by profile | of which: merging words | ordering folders |
| --- | --: | --: | --: | --: | --: |
| nothing | 14.4 | 14.6 | 11.4 | 3.3 | 1.1 |
| **500 ms; 300 ms** | | **12.4, 11.5** | **7.9, 8.1** | 2.2, 2.0 | 0.3, 0.3 |
| 1 s; 300 ms | 10.8 | | 7.7 | 2.1 | 0.5 |
| 1 s; 1 s | 10.2 | | | | |

In a third run, without profiles, a node with the chosen times took 19.9 beside 13.9 and 11.8. It alone had a newer build in other ways, and I didn't find the cause.
So the gain is about 3% of a core, or 0.6 ms a search on 60 nodes. **That is 30% of the fixed cost, where the design's prototype had halved a smaller part of it.**

**The price,** with all three replicas alike, at 200 searches a second:

| | nothing | 1 s; 300 ms | 1 s; 1 s |
| --- | --- | --- | --- |
| mean serial rounds | 2.19, 2.18 | 2.18, 2.17 | 2.20 |
| searchable, median ms: a grant; a version | 55; 58 | 573; 298 | 643; 578 |
| recall by vector for staff; auditors, on 200,000 chunks with the full churn | 0.995; 0.998 | 0.993; 0.982 | |

That corpus is 750 times as churned as the reference one. With the chosen times, on two replicas of three, 99% of grants were searchable in 643 ms, and of versions in 461. The bench's probes repeat until they succeed, so by arithmetic they now make about a half more searches.

Puts go at the index's pace, so I timed those too, on eight shards. Putting everything again got through 8,466 documents in 10 s, against 8,457. At 120 versions a second a put's median was 18.7 and 12.7 ms,
against 13.8 and 10.4 in turn. That may be noise.

**Not taken.**

- **A whole second.** It saves 0.6% more for versions. But puts may run only 1 s ahead of the index, so their rate could no longer grow. For rules it saves next to nothing, since 4,096 grafts then set the pace of ordering.
- **Reading once a second too.** That would save the stores 1,000 calls a second. But a node witnesses a store by reading it, and would poll all five replicas in the gaps, or be a second late for a hearing.

**What is left is flat:** merges 2%, indexing new rows 1.5, scrubs 1 to 1.5, and huge pages 0.4.

## A put of a document that was often retracted

In the later runs at full size, planning puts took a fifth of a core on each gateway: 7 ms a put, nearly all to look for marks. A third of that tried each number from 1 to 99 after the first words of each sentence, three times over.
That is now done once for a sentence. Writing all the candidates before hashing any mattered as much, since each hash had stalled on the byte just written. Against the unchanged `readMarks` in the same profile of `BenchmarkReissue`,
that search went from 2.3 to 1.1, and a put after thirty retractions from 8.1 to 7.0. The old and new code agreed on 60,000 random texts, half of them with a match.

Merging a document's pages of marks, where they are sorted again, saved 2% of a put, and I dropped it. **`MarkAll` is unchanged,** at 3 ms a document, and flat.
