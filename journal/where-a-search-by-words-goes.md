# Where the CPU of a search by words goes

**Problem.** The must is 20 ms a search over all nodes, at 3,000 a second. The only prediction was a rule of thumb, which said 22 to 23, and that what was left lay outside the engine.

## A model, and what full size said

I measured one shard of 7.5M rows, and twenty small shards behind one gateway with a sixth of the load, on a busy Zen 5. A search is 1.08 requests, with second pages, and 22.7 calls.
The cluster was of virtual Zen 4s on overbooked hosts. Its one run at 3,000 a second had no churn, and was of bb2db495.

| ms a search | the model | the cluster |
| --- | --: | --: |
| the engine, and samples | 6.7 | 11.7 |
| text from the disk | 0.9 | 1.3 |
| index nodes' messages, scheduling and upkeep | 1.6 | 2.7 |
| their churn | 3.5 | not run |
| gateways | 3.4 | about 2.7, and as much again for compacting the audit's indexes, which has since been bounded |
| stores | 1.6 to 2.3 | 0.5 without churn |

**So both guesses were wrong.** The engine is half of the cost, since its cache misses cost twice as much there, and a real pilot's floor varies more than the benchmark's. With churn I expect about 22 ms on such machines, and 18 on quiet Zen 5s.
I had also feared for the gateways' tunnels. They took 0.6 of four cores.

## The engine: little is left

Variants took turns every twenty searches in one process, where equal ones differ by under 1%. The shard had five segments, as a live one does, and floors varied as a pilot's do. A call took about 280 µs.

| | gain |
| --- | --- |
| **Screening a rare phrase's rows by their wordings,** with a SIMD probe, before any is scored | 2%; an auditor's common phrases 23%, the worst one 109 to 43 ms in separate runs, a scrambled phrase 54 to 32 ms |
| **Not touching dense lists ahead** where groups lie together | 1%; auditors 3.5% |
| No plan for small segments once there is a bar | none. The three smallest cost 12 µs together |
| Reading light terms' grades only in spans where the heavy ones leave a chance | none, at four thresholds |
| Leaving a broad filter to the rule | 2.5% for short queries, and −3% for questions |
| A filter by its column and not its runs; an inlined rank; a first round of 16 or 400 blocks | none |
| Skipping a phrase's commonest terms in step 1 | −2% |
| Profile-guided compilation, in separate processes | none |

Two designs were bounded by leaving their work out altogether. Without the documents that name a group, a call is 11% cheaper, so bundles of postings could gain less than that, for 420 MB that a node lacks.
Without walls and levels in the plan it is 4% cheaper, which bounds lazy walls.

Common phrases were 4% of auditors' searches, and about two thirds of their slowest hundredth on the cluster. An auditor's costliest paste, of stop words, takes a shard 71 ms.

## The gateway

Two gateways ran side by side, where equal ones differed by 1.5%. The profile is as flat as before.

| | ms a search |
| --- | --- |
| **its heap in huge pages** | 1.89, 1.92 against 2.00, 2.01 |
| **one body for all of a search's calls** | a tenth less garbage by the profile, and no time that showed |
| timer slack | 2.14 against 2.21; not kept |
| profile-guided compilation | 2.37 against 2.62. It needs a profile in the repository, and slows builds, for 0.3 ms; not done |

At 500 a second, Connect took 2.4 ms, gRPC 2.6 and JSON 2.8, in one run each. JSON's encoder is a ninth of its time. gRPC adds ten segments a search.
The Python client takes 2.0 to 2.4 ms of its own CPU, where a bare request and its JSON take 0.5. Four fifths of that is `httpx`. I changed none of these.

## Memory and restarts

A reference node needs about 7.05 GB: postings 4.8, vectors 0.85, bounds 0.8 and heap 0.6. With a sixth of 8 GiB in reserve, 0.5 GB of wordings stayed in the page cache, to compete with text.
The reserve is now a twelfth, and is looked at every 250 ms, not every second. Large arrays are filled at a gigabyte a second while memory is short.
On the cluster, warm nodes then had 6.7 to 6.9 GB of their own, 700 to 970 MB available, and no major fault while searched by words. None was killed in a load, a merge or a restart, with `CollapseHeap` at work.
The load and its merges ran before the change, and with no copies yet. **A whole merge under searches, with the smaller reserve, has not been run.**

The margin is only 100 to 250 MB. In an overload with counts and typos, one shard's heaps grew by 400 MB, its nodes gave back 250 MB of wordings, and they took 2,000 major faults a second, which kept them overloaded.
I take that growth to be the buffers of paused searches, though I have no heap profile of it. A node of two cores now pauses 16 of a credential's, not 64.

Copying postings under 1,000 searches a second took over 30 s, with up to 13,000 major faults a second, and two thirds of the searches were refused. So a node that was searched by words now copies them and makes its bounds
before it takes such searches again. At 3.75M rows a restart took 12.7 s in place of 9.2. Neither step rests any more. The first searches after a load, a repair or a large merge still meet a cold node.

Under churn, a node of 3.75M rows and a million folders took 0.2 of a core, with more documents' changes than its share. No part was over an eighth. The scrub of content made a quarter of its garbage, and that of postings
kept its quick pace for a whole pass after they had been copied, which was 4% of the CPU. Both are mended, and were not timed again.
