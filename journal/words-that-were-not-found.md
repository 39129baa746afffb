# Words that weren't found

Amounts, footnoted words, wrapped lines, stroked letters, "May" and `eq` of a day each missed their documents. The constraint
on every mend was the wording: it has one code for each position, so a phrase can match only one form of a word.

## Choices

**An amount is one word.** Adding "1250" as a further term beside 1, 250 and 00 would have left phrases blind to it. A second reading
(below) would have lost nothing, but would double the wording of every chunk with a sum. The price: `250` no longer finds "1,250",
and "pages 101,102" is a number. Only a fraction of ".00" goes, since clause 4.10 is not 4.1. [Sums and lists](bugs/keyword-search-misses-numbers-and-phrases.md) got a second reading later.

**Text that can be read two ways is read both ways.** Without a dictionary, "third-⏎party" and "insur-⏎ance" look alike, as do "m²" and
"tax²". The second reading is made only for chunks that have such a place, and follows the first in the wording. A property test
found what this couldn't do at first: a phrase that needs the first reading at one place and the second at another.

**A piece of an identifier is hidden only by a mark that it has itself.** The old rule let any dot or hyphen hide it unless a plain
word followed, which lost `No.HP-778812`. I left out `2026-004417` as a piece of `CLM-2026-004417`: it would add a term for each claim.

**A space joins two characters of a spaceless script,** in text but not in a query, since whatever reflows a line leaves a space.

**Letters are respelt from a table of ours.** The transliteration library that I wanted couldn't be had.

## Cost

Instructions for each byte read, by cachegrind, with terms and wording, on one-kilobyte chunks:

| | typed workload | licence texts |
| --- | --- | --- |
| before | 51.7 | 49.9 |
| first version | 54.5 | 55.7 |
| with one test for a word that stands alone | 51.8 | 53.2 |

## Ranking

nDCG@10. The analyzer itself moved only contracts, from 0.8434. Each row changes the first.

| | Cranfield | contracts | policies |
| --- | --- | --- | --- |
| k1 1.2, b 0.75, title 0.1 | 0.388 | 0.844 | 0.707 |
| k1 0.9 | 0.389 | 0.854 | 0.726 |
| k1 1.5 | 0.392 | 0.836 | 0.703 |
| k1 2 | 0.394 | 0.805 | 0.708 |
| b 0.5 | 0.395 | 0.802 | 0.740 |
| b 0.9 | 0.387 | 0.864 | 0.704 |
| title 0.2 | 0.396 | 0.842 | 0.717 |
| title 0.35 | 0.397 | 0.836 | 0.689 |
| k1 0.9, title 0.2 | 0.393 | 0.854 | 0.718 |
| adjacency up to eight words | 0.392 | 0.840 | 0.720 |

Thirteen variants were tried on the sets that judge them, so small gains may be luck.

## Checking scores under faults

Weights follow from what is visible *and indexed*, which the checker can't know of a recent write. It tries up to 32 possibilities,
and skips a search that has more. My first version passed, and also passed with the recheck of samples removed: the searches that it
could judge were those that had waited for the index, which had then no lag to leak. With a user who has two documents and keeps
losing one, the same bug broke 114 of 206 observations in 30 seconds.
