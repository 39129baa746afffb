# What is left of the churn's cost: two small gains, and a miss

**Problem.** At full size a search by words costs 19.5 ms of CPU, and the must is 16. The churn takes about 15 cores, which is 5 ms of that. I looked for large costs that could simply go, on gateways first.
**There were none.** What is kept saves at most 0.2 ms, by arithmetic. Nothing here was run at full size.

## Method

150,000 typed chunks on 4 × 1 shards, ten store replicas and two gateways, all on four cores of an overloaded machine. Those could carry only a sixth of the permission churn, and a sixth to a quarter of the versions.
Stores asked for the reference's pace of 12 ms. Two builds ran side by side, one on the even nodes and one on the odd, and changed places for the next run. Figures are % of a core, from `schedstat`, over 15 s.
**A difference under 3% means nothing,** and latencies were of no use.

My first profiles showed 6% of a gateway parsing certificates. They had begun during the bench's preparations, which ask for the status again and again.

## The roofline

By arithmetic, from [the earlier measurements](cost-of-churn.md), for 500 changes of permissions and 200 versions a second.

| | cores |
| --- | --: |
| 60 index nodes at 3% of a core, or at 8% once all sizes of segment are full | 1.8 to 4.8 |
| five replicas apply every change of permissions, at 20% each; versions, polls and syncs about half as much | 1.5 |
| six gateways' 750 exchanges a second for polls, commands and content, at [0.07 ms](a-gateways-packets.md) | 0.3 |
| requests, seals and six mirrors | 0.2 |
| marking retracted text, and looking for it, at 3 ms a version | 0.6 |

That is 4.4 to 7.4 cores. So even a perfect churn would save only 2.5 to 3.5 ms, and the must needs cheaper searches too.

## A part of the churn is searches

The bench times how soon a write is searchable by searching until it is, by vector. It does so only beside the churn, and counts those searches' CPU but not their number.
Since shards [hold changes](holding-changes.md), each probe takes more of them. These runs took turns, at one search a second.

| | searches that gateways counted, a second | a gateway | an index node |
| --- | --- | --- | --- |
| as the bench is | 73, 99, 102 | 45, 42, 45 | 9.5, 9.3, 9.5 |
| without the probes, and their 16 writes a second | 1, 1, 1 | 36, 35, 37 | 6.5, 6.1, 6.5 |

On twenty shards that is at least 0.8 cores, or **0.25 ms of the 19.5,** and more on full shards. I left the bench alone, so that its figures can be compared with earlier ones.

## Kept

**A merge looks for another row only for words that no input has otherwise.** Each word of a segment's vocabulary names one row. When that row had gone, a merge read other rows' text to find the word again,
although the document's new version had usually just brought it. The merged vocabulary has the same words, and some name other rows.

| at 45 versions a second, which gives a shard the reference's 10 | before | after |
| --- | --- | --- |
| an index node, mean of two, in four runs | 13.4, 14.7, 12.7, 14.3 | 13.1, 11.4, 13.8, 11.7 |
| the mean | 13.7 | 12.5 |
| merging vocabularies, as a share of the profile | 15% | 9% |

The shards are unequal, so only the means compare. The build had the next change too, which an index node meets twice a second. This corpus changes 1,100 documents where the reference changes 20,000,
so more rows die young here, and the gain at full size will be smaller.

**A witness's file is synced without its times.** Every acknowledgment waits for that sync. The file is overwritten in place, so only its times needed the file system's journal.
A loop of one write and one sync took turns, on ext4 in a loop device:

| | median, ms | writes to the device | KB |
| --- | --- | --: | --: |
| `fsync` | 4.5, 3.7, 2.7 | 3 | 16 |
| `fdatasync` | 1.4, 1.1, 2.1 | 2 | 4 |

On ext4 without a journal, which the cluster had, the medians were 0.8 and 0.7. **A gateway's CPU is unchanged,** at 47.7 and 47.3.

## What gained nothing

| at 250 and 100 searches a second, six runs each | a gateway | an index node |
| --- | --- | --- |
| without; with profile-guided compilation | 62.0; 61.0 | 26.7; 26.2 |
| the heap sampled at Go's rate; a sixteenth as often, in one binary | 53.2; 53.0 | 19.1; 19.0 |

The profile merged all roles, by words, by vector and with both. It builds with `GOEXPERIMENT=simd`, but compiles every package again, which took 216 s of CPU. Each set of tags and flags that the tests build would pay that.
[An earlier trial](where-a-search-by-words-goes.md) gained a tenth on a gateway. Here much of a gateway's time was the kernel's and the scheduler's, so a quiet machine with twenty shards may show more.

Sampling the heap was 0.9 to 1.3% of a gateway's profile, so I expected that much. The build with the change was in fact 1 to 8% dearer on a gateway in eight runs of eight, against other builds, and I found no cause. I took it out again.

## Not tried

| | why |
| --- | --- |
| More garbage between collections | Marking is 1% of a gateway's profile, and 1.4% of a store's |
| Sending the audit's polls with the fence's rounds | They are 100 of a gateway's 10,800 packets a second, and the audit dates responses by them |
| No ping to a replica that has just answered a search | At most 240 packets a second, and pings also time the link |
| Changes from only one replica of a round | Decoding polls' replies is 1 to 2% of a gateway. If that replica were behind, searches would wait for another trip |
| Cheaper marks | They are a tenth of a gateway, and the largest cost of the churn's own. But their profile is flat |
