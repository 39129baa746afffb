# Hybrid search streams its signs, and its slowest calls

**Problem.** At full size a hybrid search cost the index about 50 ms, and the slowest rounds' last call worked for 48. [The kept place](a-place-for-the-nearest.md) then added a sixth.

Times are thread CPU in µs a call, on 7.5M typed rows with the library, the lesser of two tries. Variants took turns every 100 searches, on a Zen 4 at a load of 70 to 200. The floors are the shard's own.
I counted each search's tiles, codes and wordings, and read the slowest searches' counts. That found more than profiles did.

| each change by itself | for | before | after |
| --- | --- | --: | --: |
| **Stream the spans** that follow one another and have a quarter of their tiles wanted | two or three words | 1,716 | 1,390 |
| | one word; question | 1,215; 2,770 | 1,005; 2,360 |
| **Divide the blocks in portions** of 128 spans, between the sieves and a search by words | a pilot for one word; an auditor's slowest | 2,153; 177,942 | 1,559; 12,410 |
| **Read a row's code before screening its wording** for a phrase | an auditor's slowest phrase | 68,441 | 24,971 |
| **A unit of the rows' sums that can't saturate** | phrases; the p99 of all | 1,831; 8,190 | 1,730; 7,319 |

**Streaming** [had lost before](hybrid-in-one-pass.md). That trial still listed each tile, and stored its sums. One loop now looks a span's 64 cuts up in registers, adds and compares, so the arithmetic hides behind the memory.
It needs AVX-512, and other processors list the tiles as they did. Thresholds of 6 and 12 tiles in 32 did alike, and 20 lost 4%.

**Portions.** A search without a floor found that no block needed any similarity, and then read all of them by words, though its score to beat had risen after the first few. One read the codes of 4M rows.

**Saturation.** The kept place asks for rows of any points. The sums' unit followed from the points that were wanted, so three words together overflowed it, and such a row's bound was infinite.

**Long vectors.** A lone word cost more than in 0.3.1, since each of its matches had its record read. Given a floor, its winners are the nearest rows that have it, so one search by vector finds them, as it already did for short vectors.
On 400,000 rows at 768 dimensions, against 0.3.1's formula on today's engine, a lone word took 614, 801 before this, and 627 after. All queries took 696 and 725.
Without a floor, which is the pilot and every call in a cluster of under four shards, it still took 1,031 against 702, and all queries 935 against 811. Four times the neighbours made that 1,204.
The cure was to have none: they spare nothing unless a page's worth of them have the word. Without them a word with 600 matches took 417, not 1,079, and one with 88,000 took 9,386, not 3,830.
So they are left out under 16,000 matches and a quarter of the rows. On a fresh seed and a busier host, a lone word then took 807, not 1,321, against 968, and all queries 1,143, not 1,246, against 1,104. Recall stayed 561 of 563.
**Common phrases without a floor still take 2,744 against 2,070.** The other kinds are within 9%.

**Samples** searched a term's short list anew for each of a plan's 1,700 runs. Passing along both at once took a call from 326 to 189, and a manager's p99 from 5,250 to 1,430. The other shards wait for that call.

**All together,** with the kept place and the vector engine's own gains, against 8a7d4d78: `BenchmarkHybrid` on a fresh seed, one run each, as mean and p99 of the wall time. Striping is not in it.

| | all | auditors | all, without a floor | auditors, without | all, by words alone (unchanged) |
| --- | --- | --- | --- | --- | --- |
| with the library, before | 1,774; 10,529 | 4,376; 53,847 | 3,036; 17,171 | 8,994; 115,002 | 537 |
| after | 1,616; 8,162 | 4,080; 33,760 | 2,527; 11,706 | 5,770; 42,319 | 520 |
| without it, before | 952; 7,936 | 4,887; 67,254 | 1,739; 15,062 | 10,411; 114,467 | 286 |
| after | 736; 5,771 | 3,830; 40,257 | 1,236; 8,371 | 5,510; 39,295 | 272 |

## What lost

| | with it | without |
| --- | --: | --: |
| Neighbours first, down to the pilot's nearest; or 0.07 below it; or as a pilot finds them. Before streaming: two or three words; questions | 1,631 to 1,696; 2,851 to 3,068 | 1,716; 2,770 |
| The last of those, after streaming | 1,708 | 1,558 |
| Those and two more, once the engine had tables for popular stripes (a search by vector still took 620 here) | 1,520 to 1,702 | 1,439 |
| Streaming four distant spans in turn ([patch](hybrid-streams-its-signs.four-streams.patch)) | 1,421; 1,491 | 1,386; 1,384 |
| Reading 2,048 codes at a time, not 512 | 1,377 | 1,385 |
| A phrase's pairs before its signs, for as long as they leave few rows | 1,544 | 1,558 |
| For auditors' phrases by words: pairs before dense terms; touching the pairs first; fewer rounds | 2,256 to 2,353 | 2,306; 2,583 |
| For those with a vector: going by words under a similarity of 0.35 or 0.44 | 9,228; 9,391 | 9,014; 10,080 |
| A third more room in the blocks' sums | 1,550 | 1,558 |
| Cuts higher by 0.5 deviations for five terms or more; going by words under a similarity of 0.16 or 0.33, not 0.25 | within the noise, for auditors | |

## The roofline, and what stands in the way

A call takes about 1,400, against 660 by vector and 400 by words. It must now do what both of those do: a common word's nearest chunk is a search by vector. So their sum, less one plan, is about 940.
The profile is flat: streaming 23%, which is at the memory's speed, and fetching scattered tiles 11%, planning 12%, the blocks' bounds 10%, codes 9%, and blocks that go by words 10%.
**The second halving needs a search by vector that doesn't read every visible row's signs,** for users who see a sixth. Plans are not kept between searches, and bounds are not bundled: together those are at most a fifth.

An auditor's phrase of common words that hardly occurs still takes up to 29 ms by words and 43 with a vector, before [striping](stripes-across-replicas.md). It reads every group's pairs and postings, and up to 50,000 wordings.
A row's 512 bits for pairs pass a quarter of wrong pairs. More bits would need a new format of postings, and memory that a node lacks.

**At full size it is not enough.** With the library, at 1,000 a second, three nodes' profiles had 1.07 cores busy on average, 83% of it in searches. That is about 2.7 ms a call, or twice what it takes here, and the profile has the same flat shape.
The index took 60 ms a search in all. So 1,500 a second would take 90 of those 120 cores, which leaves no room for a p99 of 80 ms.
