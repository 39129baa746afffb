# Content on an index node

**Problem.** Text and vectors can't be recomputed, a shard has 2.7 GB of them, and a search reads a few single chunks
of it at random: passages, and exact vectors for near-ties.

**Options.** Pebble was already a dependency, but would rewrite each 5 KB value at every level, and read a whole
value for one chunk. It wasn't built for comparison. The depot (cb2b0c1) is append-only files with one writer that
shares syncs, a map without pointers, and a mapping of each file for single chunks. Whole blobs use `pread`.

**Format** (83a37fe). One checksum a blob would mean reading 5 KB to trust 256 bytes. So each chunk has its own
CRC, seeded with its id and position, which also vouches for the table of offsets. A checked, normalised vector took
286 ns from cache (`BenchmarkReadVector`). A test flips every bit of a blob.

The cost, from `picket bench --chunks 7500000` into one shard: 2,879 MB, or 384 bytes a chunk for 356 of payload.
That is 57.6 GB for 150M chunks, a little over the 56 aimed at. The rest is 16 bytes a chunk for offset, seal and
CRC, and each document's head, record header and listing entry.

**Restart.** A footer was the first idea. A listing beside each file won, since it is recomputable: it needs no sync,
and a missing, torn or mismatched one only means a scan of that file. A start never appends to an old file, so there
is no tail to repair. A scanned file is synced before it is believed, because after `kill -9` its last records may
be only in the page cache, and a repeated stage would be acknowledged without a write.

After `kill -9`, with 546,520 documents and 7.5M chunks, a node pinned to two cores of a machine at a load of 47
was ready in 8.5 s, with a warm page cache. A cold one wasn't measured.

**No tombstones.** A dropped blob comes back after a restart until its file is compacted, and is judged again.
A damaged blob stays until it is replaced, since its other chunks still serve and it may be the last copy.

**Full disk,** tried by hand on a tmpfs of 100 MB: staging was refused, what was saved stayed searchable, and
a new load ran with no violation once the disk had grown. The warning in `picket status` outlived the cause,
as it came from the last write. It now comes from the disk.

**A wrong guess:** that compaction could copy an unreadable blob as zeros, since the checksums would still tell.
A passing read error would then have destroyed a sound copy. It was caught on rereading, before the first commit.
