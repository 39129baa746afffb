# A typo in three rounds

**Problem.** One search in twenty has a typo or a word that its user can't see. At full size those took 4.0 and 3.4 rounds, and 1.5 to 1.7 times the usual median, so in quiet seconds they are the p99.
[The one loop](one-loop.md) could send their survey with the candidates, whenever a slice lacked a word. That was off, since about half of such words are only rare, and gateways lacked room for the packets.

But under load a survey's calls share writes that leave anyway, and [packets cost less than was thought](a-gateways-packets.md).

| option | |
| --- | --- |
| Never, as before | A round more for the slowest searches |
| Unless 160 calls are under way | Built with [the wider gap](a-gateways-packets.crowd.patch), and dropped with it. A reference gateway at 3,000 is past that, so it would gain nothing there |
| **Always** | Chosen. It costs 3 to 4% of the CPU |

A lone word has no samples, so the switch had left it at four rounds. A busy gateway gives it a pilot, and **a pilot that finds nothing now counts as an empty sample,** unless the search has a filter.
No answer depends on any of this: a survey that wasn't needed is never read.

## What it gains

Two clusters side by side on one machine: 500,000 typed chunks in ten shards, 120 searches a second for 50 s. Both had a `leastInSlice` of 128 and always a pilot, so as to behave as a large, busy one does. One run each.

| | never | on suspicion |
| --- | --: | --: |
| a typo's rounds: mean; in up to three | 3.90; 14% | 3.18; 77% |
| a stranger's word's | 3.35; 66% | 2.71; 88% |
| all searches with four or more | 6.9% | 3.0% |
| CPU a search, ms: the gateway; the index | 7.9; 12.3 | 8.2; 12.8 |
| median, ms: all; a typo; a stranger's word | 10.1; 16.2; 13.4 | 10.6; 15.2; 13.8 |

The first entry had 57% of typos in three rounds, without the lone words. I didn't run the two parts apart.
**It was not timed by itself on separate machines,** and here, where a round is mostly work, the times show no gain. A small slice lacks more words than a full one, so the cost may be lower at full size.

What is left at four rounds is probably `context`, filters and wrong guesses at a spelling. The p99 of rounds is still 4.
