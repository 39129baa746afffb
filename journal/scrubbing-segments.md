# Finding damage in segments

Searches read postings and long vectors from mapped files, whose checksums each cover 64 KiB.

| option | verdict |
| --- | --- |
| Check what each search reads | It alone leaves no window. Not tried: a term's look-up reads a few cache lines of several pieces, and would have to read them whole. Smaller checksums need a new layout that erasing in place keeps true |
| Compare the file's time of change in each search | It sees stray writes, but not a bad disk |
| Scrub with the content | That rests for an hour between passes |
| Make the segment busy while it is scrubbed | Merges and erasures would wait for a slow pass |
| **A scrub for each kind of file, beside the other work** | Chosen. One for all kinds would let a large, cold file of vectors delay the postings' turn |

- An erasure writes bytes and then their checksum, which looks like damage. So a mismatch is checked again with erasures locked out.
- A segment may be in a merge for minutes. The scrub marks it at once, so that searches are refused, and it is mended afterwards.
- A scrub lets go of a file that has been replaced, since a purge waits until nothing maps it.
- Postings are checked through their open file, so those that have been renamed or deleted are covered too.
