# Counts, facets and sorting without a leak

**The problem.** "Open marine claims, newest first, with counts by line" couldn't be asked. A count can't be rechecked, so a shard that
lags behind a revocation would count, and name the values of, what the user may no longer see.

## What was chosen

Shards list documents, each with one chunk that matches, and the gateway rechecks that chunk. Only the last option was built, so the others have no numbers.

| option | verdict |
| --- | --- |
| Shards count, and the gateway adds up | Leaks while a shard lags |
| The same, once every shard has reached the snapshot | A shard keeps no past state, and under churn is seldom at exactly that revision |
| The gateway opens each counted document's sealed label | 10,000 reads of content for one search, many from the disk |
| **Values are counted by their hashes, and one sealed passage names each** | Chosen. A faulty shard can miscount, as it can omit, but no text comes from it unsealed |

Three things can make a stale shard's word wrong for a document that is still visible. If its chunk is retracted, the shard is told all the
retracted chunks at once, and asked again. If its title is withheld, the shard is told to read the text without it. If any of its label is
withheld, the gateway opens it, and filters and counts by what the gate shows.

A shard has numbers and dates in order, so a sort searches the rows of the first few values, and then four times as many. It has only hashes
of text, so it reads each different text once, up to 10,000. Past that it names 10,001 documents, and the gateway refuses only if all pass the recheck.
Otherwise a revoked folder could cause a refusal.

## What the property test found

Two clusters with the same visible documents and different secrets get the same seeded queries. Its first run failed on code that was there
before: a ranked search whose words matched a withheld title waited two seconds for the stale shard, and was `partial`. The results were right, and the
flag told that the title matched. Searches and samples now tell the shard, as listings do.

[stale-shards-and-labels.md](stale-shards-and-labels.md) has what that test missed.

## What it costs

One run on four busy cores, which held the whole cluster and the generator: `picket bench --workload typed --search-box --chunks 200000 --store-replicas 1 --rate 200`,
for 15 s with a tenth of the churn, before typos were corrected. It had no violation. Nothing has been run at full size.

| ms | searches | p50 | p99 |
| --- | --: | --: | --: |
| all | 2,994 | 6.2 | 26 |
| sorted | 300 | 5.9 | 20 |
| a count and two facets | 301 | 8.7 | 50 |
| an auditor's, sorted | 24 | 6.3 | 18 |
| an auditor's, with a count and two facets | 10 | 27 | **335** |

That worst search counted a common phrase. Postings have only hashes of phrases, so a shard reads one chunk of each document that it lists.

[cheap-counts.md](cheap-counts.md) has what was done about that.
