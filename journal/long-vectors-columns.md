# Long vectors: check codes once, read the query's largest components, and borrow idle cores

**Problem.** At 768 dimensions a prototype's profile gave 45% to checksums, and an auditor's search was only 1.2 times as fast as FAISS.

**Data.** `peers/faiss/long` now plants eight kinds of question for each kind of user. `text` is latent semantic analysis of real source
files, and `modelled` imitates a language model. Settings were chosen on `text` and on `modelled` at 384 dimensions. The sets of 768, 1,024
and 1,536 have other seeds, and were first run afterwards. No pretrained model's vectors were measured. The machine was at a load of 35 to 40.

**Roofline.** One core read 12 to 15 GB/s, while the scan does 45 to 70 from its cache. Other orders of reading, and a layout without gaps
between the leading slices, gave 4 to 19, and none was steadily better. So the scan was at its roofline, and only fewer bytes could help.

## What each change gains

`modelled`, 1M × 768: mean µs over the eight kinds, in three runs in turn. The worst kind's recall was 0.983 or more, and the same in each column.

| | before | + a private copy of the codes | + columns |
| --- | --- | --- | --- |
| staff | 497, 459, 441 | 395, 321, 430 | 301, 344, 312 (they use none) |
| manager | 1,877, 1,552, 1,643 | 1,475, 1,573, 1,656 | 1,335, 1,920, 1,431 (nor do they) |
| auditor | 7,631, 7,162, 7,866 | 6,272, 7,232, 6,051 | 3,968, 4,564, 4,223 |
| auditor, usual questions | 4,916, 4,994, 4,405 | 5,019, 4,459, 4,980 | 2,367, 2,876, 2,488 |

**The private copy** is that of postings (`segfile/keep.go`). I expected 45% from it and got about 15%: checksums cost by the codes that are read,
and most of these questions read a few hundred. A rare subject read 15,000, since its list of candidates overflowed before the answers had been met.
Eight times the room made that 1,600, and is part of the last column.

**Columns.** After the rotation a row's components are all alike, but one query's aren't: its largest eighth carry half of its energy. With a column for
each component, a search counts how many of those a row agrees with, 512 rows to a cache line. The count's distribution follows from the row's score
alone, so the chance of a miss still owes nothing to other rows. On `text`, an auditor's usual question reads 7.5 MB in place of 27.8.

| step, for that question | µs |
| --- | --: |
| slices | 2,700 to 3,900 |
| columns, a line at a time, after a pass that fetches them | 2,150 |
| eight columns at a time across 64 lines, so that adding hides behind reading | 1,200 to 1,600 |

- A quarter of the bytes did not give a quarter of the time. A line that is read by itself costs twice one in a stream, so users who see scattered runs of
  256 rows gained nothing, and lost a fifth to planning. Columns are now used only where visible rows lie close together.
- A fixed guess at how many ordinary rows pass let 7% through on `modelled` at 384 dimensions. The search now learns that as it goes, which changes
  only how many columns it reads. That set still gains least: about 1.4 times for auditors, with the copy.
- Where the kth score is low, as on a rare subject until its rows are met, nearly all of the sketch is needed, and slices stay cheaper.
- They cost 97 more resident bytes a row at 768 dimensions, and no change to a file. They could replace the slices, but scattered runs would then cost more.
- At 200,000 rows, auditors' usual questions took 1,350, 1,945, 1,556 µs before and 1,314, 1,136, 856 after at 1,024 dimensions, and 1,860, 1,920, 1,909
  and 1,395, 1,392, 1,717 at 1,536. Staff and managers were the same, within the noise.

**Idle cores** take shares of 32,768 rows, pool their hits after each, and leave as soon as another search waits. An auditor's mean wait was 4,707 µs
on one core, 2,700 on two and 1,919 on four; a manager's 1,717, 1,262 and 1,059. Recall was unchanged.

## Not built

- **Splitting among a shard's copies.** Their rows are in different orders, so they could divide only by a hash of documents. That leaves every group
  of 64 rows with some of each share, and saves no reading. Dividing by folder would miss a document that one copy has seen move and another hasn't.
- **A first pass to learn the kth score.** Knowing it beforehand saves 30 to 45% on usual questions, and 3 to 8 times on rare subjects. But for staff a pass of
  two slices reads as much as it saves, and a rare subject gains only if one shard has k rows of it. This is where the next gain for staff would have to come from.

## On a cluster

700,000 rows of 768 dimensions in two shards, with everything on four cores, in turn with 0.2.0. Worst kind's p99, and CPU a search, in ms.

| | 0.2.0 | now |
| --- | --- | --- |
| by vector, 800 a second | 28, 26, 38; 2.41, 2.79, 2.53 | **77, 29, 48**; 2.36, 2.96, 2.77 |
| as JSON | 32, 61, 156; 2.85, 3.19, 3.03 | 78, 166, 93; 2.92, 3.24, 2.96 |
| hybrid, 400 a second | 678, 510, 317; 7.14, 7.17, 7.25 | 99, 138, 118; 6.60, 7.05, 6.53 |
| the Python client's median: by vector; hybrid | 6.7, 8.0, 4.6; 10.7, 11.9, 8.7 | 6.1, 7.5, 5.1; 8.9, 10.2, 7.3 |

Search by vector gained nothing here, where nearly all searches see about 10,000 rows of a shard. Its tail was worse in all three pairs, and the 77
was one stall of 150 ms. An earlier pair at 800,000 rows gave 35 for 0.2.0 and 31 for the new code. The cause was not found. The runs as JSON also took about
80 s in all against 50, most of which is putting documents again beforehand. That was not looked into.
