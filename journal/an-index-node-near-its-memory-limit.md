# An index node near its memory limit

**Problem.** A node near its limit exited five times in 35 s during a re-index, and a reference node has 0.7 GiB to spare.

Copies of postings and their bounds were given back already, each by its own code. They now register with one budget, in order of what a byte of each saves,
and so can tables of cells. Data of more worth may evict data of less, but never in vain.

**A wrong guess.** I expected derived data to be the trouble. It goes in time. What took the memory was all that comes with new versions: with 120 MiB live at rest,
the heap held up to 530. Those are postings that wait in the heap for a merge (up to 256 MiB), garbage (96 MiB, or a quarter of the heap), free pages that Go returns slowly,
and batches. None of them looked at the limit. So once derived data has gone, and the node is into its reserve:

- Go gets a soft limit at half of the reserve, though never under a quarter more than is live. It then collects sooner, and returns pages.
- New postings go to files.
- The node rests after each batch of versions, for up to eight times as long as that took, and asks for the short lead. [Puts go by its progress](puts-at-the-pace-of-the-index.md), so they slow down.

| 300,000 chunks of 1 KB, loaded and then put again for 30 s beside hybrid searches, with a limit of 400 MiB | before | after |
| --- | --: | --: |
| most anonymous memory during the load, MiB | **531** | 374 |
| from then on | **418** | 358 |
| documents put again | 40,676 | 56,184 |

That is one run of each, on a noisy machine, and both had puts paced. I did not measure the three changes apart.

**What was not tried.** No real control group: the node was told the limit in a patched build, and its anonymous memory was read every 5 ms. So the kernel's charge for
dirty pages and sockets is missing, and nothing was killed. A merge still doesn't ask for room before it reads its vectors in, and content that waits for the disk is bounded only by the pace of puts and by 256 MiB.
A shard whose live data doesn't fit dies as before: `status` warns of that long before.
