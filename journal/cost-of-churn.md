# What churn costs when nobody searches

*Since then, [shards take changes in less often](holding-changes.md).*

**Problem.** On the reference cluster each of 60 index nodes burnt 0.27 cores besides its searches, which is 5.5 ms a search. The stores took 1.6 ms more.
1% of a core on every index node is 0.2 ms a search, and 1% on every replica of a store is 0.017.

**Method.** One shard of real processes on four shared virtual Zen 5 cores, with a throwaway patch that gave it a twentieth of the changes to documents, and all those to
a million folders and to groups. Two runs of one binary differ by more than most steps gain. So the shard had five voters, each running another build, and the permission store
three replicas likewise. That left room for only 450,000 typed rows each. CPU is the kernel's, from `schedstat`. Equal builds still differed by up to 1% of a core.

## The roofline

A shard gets 140 new rows a second at 35 µs (0.5% of a core), merges them through about five sizes (1.2% each once all are full, and under 1% in all in these short runs), syncs ten times a second (0.3%),
and applies 350 rules (0.2%). With 1% for scrubs, that is **about 3% here, and 8% in the long run.**

With 2M typed rows the node took 16.4%. Of that, Go's scheduler and monitor thread were 4.6, keeping postings cached 1.8, ordering folders 1.5, small merges 1.5, the scrub of postings 1.1,
new trees of folders 0.9, new versions 0.9 and the sweep 0.7. The collector was 0.2. Caching and scrubbing postings went with `checking-postings-once.md`.

## Index nodes

Each row adds to the one above. Figures are % of a core, and those in a column ran side by side.

| | 60 s | 90 s | then without churn |
| --- | --: | --: | --: |
| before | 9.0 | 9.8, 9.6 | 2.9, 2.7 |
| both feeds on one beat of 225 ms, not 100 ms each | 7.1 | | |
| long loops yield only if no processor is idle | 6.7 | | |
| folders ordered without a walk, and a quarter as often | 6.4 | | |
| workers woken only if they have work | 7.0 | 6.5 | 2.7 |
| timers share a beat; the scrub wakes less; huge pages, which cost 0.35 at first; the postings' own changes | | 6.2, 7.3 | 1.4, 1.6 |

**So the gain is a third, and not the large factor that I hoped for.** Only the first step and the last column are clearly outside the noise. By profiles, ordering went from 1.5 to 0.6, trees from 0.9 to 0.4,
and the workers' system calls from 0.3 to nearly nothing. Two more changes came later:

- **Timer slack.** Go's monitor thread naps for 20 µs at a time while goroutines make system calls. At 800 searches a second it took 3.6, 4.6, 4.1 and 4.3% of a core, and with 250 µs of slack, in turn,
  2.9, 2.8, 2.6 and 3.0. Index nodes now have 500 µs, which I didn't time apart. A store gained as much, but has no spare processor to bridge the delay, and a gateway gained nothing.
- **`cluster.json`** was parsed twice a second. With 73 nodes that was 0.25 of an idle index node's 2.5%.

Ordering a million folders took 237, 240 and 161 ms, and now takes 93, 75 and 62 (`access`'s `BenchmarkReorder`). Alone that would have gained nothing, since its rest was a multiple of its time.

**The price.** Under steady writes a new version is searchable in 275 ms at the p99, where the slowest probes took 100 to 200. A plan meets some 1,500 grafts in place of 500.

**What is left is flat.** A node with the true 550,000 documents (7.5M short chunks, 20,000 folders, searched only by vector) **gained much less:** it took 8.9% before any of this, 8.8 halfway and 7.6 at the end. Those were separate runs, and the later two had
more of the probes' searches, which repeat until they succeed. In the second, scheduling was 2.8,
the sweep 1.2, the scrub of postings 0.9, the probes' searches 0.5, and merges, syncs and erasing 0.4 each. No run had the true rows and the true folders together, or a tunnel for a network.

## The permission store

Applying was 45% of a replica. Leaving a group lists the groups above some sixty others, and leaving a walled one reads two records for each of its thousand walls. The writer now keeps what
commands of up to 1 KiB have read, by key and by prefix. A test applies seeded commands to one state that keeps them and one that doesn't.

| side by side, % of a core | 60 s | 90 s |
| --- | --: | --: |
| before (the second is the leader's) | 62.1 | 63.5 |
| recent reads in memory; applying went from 29 to 20 | 57.4 | 58.5 |
| and level 0 compacted from five sublevels, not two; compactions went from 8.1 to 2.5, and reads rose by 1 | | 50.1 |

On one machine nearly every write has a batch and a sync of its own, so separate machines spend less on the rest. **A load pays a little:** in one run with both builds at once, 1.5M folders were saved in 115 s, against 108.

## Marks

A put searches its text, title and metadata for every mark that its document has ever had, and each search began by filling four maps. The workload's hot documents are retracted again and again, so that
cost grows throughout a run: after a storm it was half of a gateway's time. Flat hash chains replaced the maps. `BenchmarkReissue`, in ms for a typed document, with the builds at once:

| | before | after |
| --- | --- | --- |
| retracting | 1.7, 2.8, 4.3 | 1.6, 2.7, 3.3 |
| a put after one retraction | 1.8, 2.6, 4.2 | 1.6, 2.1, 4.1 |
| after thirty | 8.9, 8.8, 11.3 | 5.6, 5.8, 10.7 |

Trying footnotes once for each opening, and a cursor in `Without`, looked like a third of the profile and gained nothing that showed. **The storm is still a miss:** its time is 41% marking and 33% searching, both flat.
A put still reads all of its document's marks from the store.

## Not done

- **A beat of 225 ms,** which the table's later rows have. It nearly doubled the time until a new version is searchable (a p99 of 275 ms, against 143 to 153), to save under 2% of a core on each index node. So the beat is 100 ms again, still shared by both feeds. I haven't timed that.
- **A beat of 500 ms.** A witness that sees no progress for 250 ms polls every replica, and hearings rest on that time. For the same reason an idle node still makes 40 polls a second, which is most of what it costs.
- **Slower scrubs** would notice damage later.
- **Serving copies that don't sync each write.** Syncs are 0.3% of a core, and 20 × 3 has no serving copies.
- **A timer for larger batches in the stores** would add to a revocation's wait (`stores-under-load.md`).
- **A lower merge ratio.** By arithmetic, what it saves is spent on searching one more segment.
