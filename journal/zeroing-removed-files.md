# Zeroing files before they are unlinked

When an index node says "erased", its disk must lack the text, metadata, vectors and postings. An unlinked file's blocks keep them.
Every file is zeroed, not only those of a purge: a document may be purged long after a merge has freed its earlier copy.

| option for segments | verdict |
| --- | --- |
| Zero at the unlink | Searches of an earlier view still map the file, and would read zeros |
| Unlink, and zero through the open descriptor at the last close | A crash between the two leaves blocks that nothing can reach |
| Punch holes | It frees the blocks, and overwrites nothing |
| **Rename to `.removed`; zero, sync and unlink once nothing maps it** | Chosen. The name survives a crash, and a shared `flock` on each mapping says who still reads |

- A half-zeroed file fails its checksums, so neither a restart nor a peer that was copying it takes it for sound.
- An erasure is counted once the files that had been removed by its end are gone and the directory is synced. Waiting for *no* removed
  file could starve under a load.
- A content file gets an empty listing first. With none, a restart would search its half-zeroed records.
- If overwriting finds the disk full, the disk copies on write and zeros are useless, so the file is unlinked anyway.
- A segment whose patch failed used to be saved anew, and went on mapping its old file, which could then never be zeroed. A merge now replaces it.
- My first version renamed files from the goroutine that closes a segment, which could run after the shard had closed.
- A hurried erasure waits for a small merge that began earlier. At first it ran and went uncounted, which lost the request.

## Cost

Three runs each, on ext4 on a virtual disk that other work shared, with the files in the page cache.

| work | without zeroing | with it |
| --- | --- | --- |
| Compacting 245 MiB of content, a third of it erased already | 0.49 to 0.54 s | 0.62 to 0.89 s |
| A merge of 600,000 short rows, with 117 MiB of files | 0.28 to 0.72 s | 0.07 to 0.09 s more, after it |

Each file is read and written once more, so merges and compactions write about twice the bytes. A merge's inputs keep their room until they are zeroed.

## What it can't reach

Blocks that a release up to 0.1.2 freed, files that something else deletes, and blocks of a write that a power cut interrupted before the file
system had given them to the file. No file names any of them.
