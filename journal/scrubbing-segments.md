# Finding damage in segments

Searches read postings and long vectors from mapped files, whose checksums each cover 64 KiB. They read short vectors there too, from a
start or a merge until those are in memory. **The rule:** nothing that follows from a mapped byte is given out or saved until that byte has
passed its checksum.

| option | verdict |
| --- | --- |
| **Check what each search reads, by checksums in memory for each 512 bytes** | Chosen: it alone leaves no window. They are worked out while a file is checked and opened, and an erasure updates them. No format changes, so the files of earlier releases are covered |
| The same, with the small checksums in the file | Not built. It would change three formats, and they would need the same memory, in the page cache |
| Check a block only when it is first read | A page that is dropped and read again, or written over, would go unchecked |
| Compare the file's time of change in each search | It sees stray writes, but not a bad disk |
| Scrub with the content | That rests for an hour between passes |
| Make the segment busy while it is scrubbed | Merges and erasures would wait for a slow pass |
| **A scrub for each kind of file, beside the other work** | Chosen too, for damage that no search has read. One for all kinds would let a large, cold file of vectors delay the postings' turn |

- An erasure writes bytes and then their checksum, which looks like damage. So a mismatch is checked again with erasures locked out.
- A segment may be in a merge for minutes. The scrub marks it at once, so that searches are refused, and it is mended afterwards.
- A scrub lets go of a file that has been replaced, since a purge waits until nothing maps it.
- Postings are checked through their open file, so those that have been renamed or deleted are covered too.
- The check follows the reading, since one that came first would leave a gap. So readers must survive garbage, which `segfile.Guard` sees to.
- A file that has failed one check stays condemned. A stale page with its stale checksum would pass the scrub, and fail searches for ever.
- Rows' lengths, and which rows are erased, are kept in memory, which costs less than checking them.

## What checking costs

`BenchmarkTyped` in `internal/index/shard`, with `-rows 1000000`, on an idle machine. Each figure is one shard's mean µs a search, as the
median of three runs, with their range.

| search | unchecked | checked |
| --- | --- | --- |
| samples | 145 (124 to 148) | 238 (199 to 267) |
| words | 181 (144 to 189) | 273 (253 to 283) |
| words and vector | 630 (569 to 739) | 799 (781 to 866) |
| a short paste | 227 (222 to 338) | 610 (587 to 663) |
| a long paste | 266 (256 to 267) | 424 (381 to 520) |
| a long paste's samples | 5,094 (4,575 to 7,018) | 7,593 (7,569 to 8,063) |

In single runs on a busy machine, blocks of 256 bytes were no clear gain for twice the memory, and blocks of 4 KiB were 8% to 120% slower.
The checksums take 0.8% of a mapped file's size, and the lengths a byte a row. A new file of postings or short vectors is read once
more. Long vectors, and a shard of full size, were not measured.
