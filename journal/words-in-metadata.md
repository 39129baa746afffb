# Words in metadata

The gap that is left under "Withheld values" has been closed: see [one overlay](one-overlay.md).

**The problem.** A policy number that only metadata had found nothing. The catalog has a hash of each whole value, so it can't find "Jan Kowalski" by `claimant:Kowalski` either.

## Where the terms go

Postings of the typed workload, with 700,000 rows, in bytes a row. The last two include 9.5 for [prefixes](prefixes.md).

| | postings | bounds |
| --- | --: | --: |
| before | 608 | 95 |
| terms of metadata with every chunk | 649 | 101 |
| **identifiers and keys' words once a document** | 623 | 97 |

With 3M rows the chosen form takes 618 against 608, and the bounds are unchanged. I had estimated 23 bytes more for the first form, and it was 41.
More terms in the catalog were not built: they would live in the heap, and old catalogs can't be remade without their vectors.

Three things keep it small. A value that a filter finds, such as `open` or `P10004417`, has no term for its key. Dates and short numbers have no plain term. And a search spreads a document's one posting over its rows.
Names are still stored with every chunk, as the title is, so that samples, phrases, prefixes and typos need nothing new. The typed workload has no name in its metadata. By arithmetic, each word of one costs about five bytes a row.

That one posting lies in the first chunk that is served, and erasing goes by rows. So a document is indexed again when that chunk is retracted. Marking such terms in their hashes was the alternative, but some word of retracted text would then have the mark by chance, and stay.

Identifiers in metadata aren't sampled, so one that every document has weighs as a rare one.

## Withheld values

The request's list of withheld titles became one of withheld labels, with the marks of their values. While values are yet to be compared with retracted text, words match none of them, though the gateway may have cleared some for display.
Otherwise the gateway would have to compare them for documents that no shard has proposed.

One gap is left. Only about 64 words of a document's names count. If a withheld name had pushed another past that, a stale shard lacks the other until it catches up.

## The upgrade

`postings 6` is written until `finalize`, and served until it has been made again. A gateway accepts a winner's score with or without its metadata, so that mixed replicas cause no `partial`.
A plain search of old postings may miss a document by its metadata, as it did before the upgrade, and `interpreted` says so. To call it `partial` would have failed every search by words for minutes.

With real binaries and three replicas of 50,000 chunks, the new build left `postings 6` on disk, and the old one then remade nothing. After `finalize`, the first search with a prefix was `partial`, and the next, about two seconds later, was not.
