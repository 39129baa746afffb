# A census of cost

**The problem.** A shard charged a query with operators for each row as it read it. A search that met its best rows first never read the costly ones, and hidden documents cause merges, which reorder rows.
So two clusters that differed only in what was hidden refused different queries.

| option | verdict |
| --- | --- |
| No limit, and leave it to the call's timeout | Deletes the most. But a long search holds up its shard's updates, and is hedged to the other replicas, so one user could make others' searches wait or be `partial` |
| A limit on time worked | The same edge, further out |
| Count only the rows that every order must read | Refuses least. But ranking, counting, sorting and fusion would each need an order of their own, and a pilot's floor depends on timing |
| Limits on the query alone | One word and one prefix can read millions of chunks |
| **Count first, over all the visible rows, what each could cost** | Chosen. The others were rejected on paper |

The count must follow from each row and the query alone. Postings, pairs and wordings do. A prefix's words don't, since they come from the segment's vocabulary, so the census uses the terms whose every form has the prefix,
and every shorter stem. It therefore counts "insurer" against `-insura*`.

Two cheaper bounds come first, and may depend on anything, since they only spare the exact count: look-ups of the terms' counts, and then a pass without the rule.

**What it costs.** A census can't know that the best rows will end a search early. So it refuses some queries that were answered, such as `title:marine` for a user with 32,768 chunks on one shard whose titles and names both have the word.
To make up for that, the limits rose from a million checks to four million, and from 4,096 readings to 32,768. And one excluded form, as in `insurer -"insurance"`, is now ruled out by a proof instead of a reading, so it is answered.

One shard of 1.5M typed rows, on a busy machine, three runs in turn; mean µs a call:

| | before | after |
| --- | --- | --- |
| words, which take no census | 242, 217, 208 | 225, 216, 241 |
| the benchmark's queries with operators | 348, 315, 334 | 386, 295, 411 |

That is within the noise, though it could hide a tenth. For an auditor, in one run: `"of the" OR "in the"` took 105 ms and takes 88; its refused variant 467 and 110; and the commonest word less its own form was refused in 150 ms, and is answered in 1.2 s.
I first counted an excluded phrase as one check. Its proof takes about four times as long, so it counts four.

**Not counted:** chunks that are read because a phrase's proof fails, since a hidden form can be why, or because a wording can't judge a phrase. The number of checks bounds those.

## Review: what a census costs a user who sees everything

Thread CPU time on one shard of 500,000 typed rows, for an auditor. A full shard has fifteen times the rows, and so the census.

| ranked search | 0.3.1 | census | with one limit | now |
| --- | --- | --- | --- | --- |
| the benchmark's 300 queries with operators, mean of three runs | 0.64–0.68 ms | under 60,000 | 0.56–0.68 ms | 0.71–0.73 ms |
| `claim -"of the"` | 0.4 ms | 1.3M | refused at full size | 0.6 ms |
| `"the claim" OR "the policy"` | 0.5 ms | 0.3M | refused at full size | 0.7 ms |
| `title:report` | 0.1 ms | 57,000 | 5.6 ms | 0.2 ms |
| `title:claim` | 0.1 ms | 2,600 | 0.6 ms | 0.8 ms |
| `damage -flood*` | 1.4 ms | 0 | 5.0 ms | 1.6 ms |
| `claim -insura*` | 0.3 ms | over 33M | refused | refused, in 50 ms |

For their own users, 1,000 such queries took 204 µs before and about 200 now. The same binary's runs differed by a tenth from one minute to the next.

A ranked search does about a thousandth of its census, so it may now have eight times a listing's. The price is a worst case of about eight seconds, for a query that is made to defeat the pruning.
The tests of the limits give it twice a listing's. With the same, they couldn't tell if a step of the census had the wrong one.
The first bound of an excluded prefix was every row, so each took a census. It is now the rows with a stem that is no longer than the prefix.

**Still refused,** though 0.3.1 answered: an excluded prefix that is longer than its stem, for a user who sees over 262,144 chunks with that stem on one shard. A proof for prefixes, as phrases have, would end that.

**Rejected on paper:** rank the visible rows without the operators, take the 4,096th score as a floor, and answer if the page is full above it. That is free of the rows' order. But a top-up asks for a longer page, so a revoked
document on a stale shard could decide a refusal.
