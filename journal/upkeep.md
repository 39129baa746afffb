# Merges, starts and shapes that fit the machine

The new postings take 600 bytes for a chunk of 1 KB, and 167 for one of 100 bytes. A node of 8 GiB with 7.5M such rows has room for them
once, in the page cache, and never in the heap. At c850a07 a merge that couldn't write went on in memory, which killed 21 nodes of 60.

Unless it says otherwise, each figure is one run on one machine of 4 cores (AMD EPYC, in a VM). The index node had two of them and a cgroup of
7.6 GiB. One replica of each store, the gateway and the load shared the other two. It held one shard of the typed workload: 7.5M rows,
with a million folders.

## A full disk

The room is part of the merge policy: a merge's inputs grow from the smallest segment until they would not fit. So small merges go on while a
large one waits, and a replica neither claims nor copies a merge that it has no room for. A write that fails all the same makes the room count
as nothing, for 2 s and then up to 64.

That left the heap, where new segments' postings pile up if merges can't drain them. I considered making the feed wait, but then retractions
and vector search would wait for a disk too. Postings beyond 256 MiB now go to files, and if that fails they are dropped. **A segment
without postings** turned out to be the one state that four problems need: no room, damage, another format, and a file that isn't checked yet.
The node refuses searches by words while it has any, so the gateway asks another replica. Such segments merge only with each other.

Two replicas on a tmpfs of 2,500 MiB each took 1.2M rows, put off the last merge and said so. They made it within seconds of the file systems
growing, and 189 of 189 answers by words then equalled exact search. The load of 7.5M rows peaked at 2.25 GB of anonymous memory.

At first such a node counted as ready, with a warning. That was wrong: a rolling restart waits for ready, and could have left a shard with no words.

## Making postings again

Content lies in order of arrival and rows in order of access, so reading row by row is one seek a document. Documents are now read in the disk's
order, 32 MiB at a time. Each piece is indexed in the catalog's order and goes to a file, and one merge reads all pieces from start to end. The price is
twice the postings' size on the disk.

On data that c850a07 wrote (400,000 rows, two replicas, a busy machine), vector search was whole at once, and words were partial for about 13 s.
Afterwards 242 of 242 answers equalled exact search. The replica whose tmpfs was too small reported a fault, and recovered when it grew.
By extrapolation, a shard of 7.5M chunks of 1 KB takes about five minutes. On the reference cluster, as 6 × 10 with 150M chunks of 100 bytes that c850a07 had loaded, all 73 nodes
were restarted together, and `status` passed after 4 minutes 9 seconds.

## Starts

| | serves after, cold cache | its CPU |
| --- | --: | --: |
| postings checked beside the load of rules (14d007c) | 36.6 s | 62 s |
| all rules in one call, and versions read meanwhile | 21.6 s | 32 s |
| the check reads a mapping; catalog and vectors load side by side; maps are sized; a withheld title is one look-up (6fdf0db) | 16.2 s | 25 s |

I expected checksums to be the cost. It was a million folders arriving 2,048 at a time: each slice made a new tree, and a worker ordered them all again
and again. The check of 4.5 GB takes 8.7 s from a cold disk and 3.6 s from the cache, on the other core, so searching unchecked postings would gain
nothing, and I didn't build it. The node then idles at 3.5% of a core, and rewrites nothing.

**The aim of 9 s is missed.** Opening takes 1.4 s, reading rules 2.8, applying them 6.5, and versions 5. The last two are hash look-ups that miss the
cache. Saving the folder tree, or huge pages for the Go heap, are what I would try next. When all nodes start at once, each reads every folder from
the same stores, which I didn't time.

## Loading

The shard was merged after 482 s at first, and 393 s in the end.

The index takes 35 µs for a row of 1 KB, on the feed's one goroutine: a third to find its words, a quarter to record them and a sixth to expand the text.
The node already uses 1.4 of its two cores, so I didn't split that. With chunks of 100 bytes, 7.5M rows were merged after 102 s.

A replica that adopted a peer's segment used to pass over all of its own postings, to keep the few rows that the peer lacked. It now reads those from
content. I didn't time that, nor the pass that brings new postings into the page cache once the old files have gone.

## Steady merges

Each size of segment rewrites the ratio times the inflow. At a ratio of 32, 140 rows a second and 8 µs a row, that is 3.6% of a core for each size, and
the whole shard every 28 minutes. The ratio now falls with a row's postings, to 11 for chunks of 1 KB: 1.2% for each size, and the whole shard every
80 minutes, for one more segment to search. That is arithmetic. Over one measured minute, in which only the smallest sizes came due, merges took 0.7% of
a core and erasing 2.6%.

I didn't split postings into stripes. Retractions are blanked in place, so only a merge rewrites a file. Moving folders still forces one when a tenth
of a segment's have moved, which is about every 20 minutes in the claims workload, by arithmetic. Searches beside such a merge were not timed.

## The shape

`init` without a size used to make shards of ten. A shape with too many shards costs CPU, and `shard reshape` mends it on the same hosts. One with too few
doesn't fit, and needs new hosts. So the default is now the most shards. One formula, in `cluster/corpus.go`, serves `init` with estimates, and
`reshape` and `status` with what the nodes measure. Its third for the page cache is a judgment: I didn't find the size at which searches begin to wait.
