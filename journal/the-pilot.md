# The pilot: one shard's scores as a floor for the rest

**Problem.** Each of twenty shards found its own best seven chunks, from a bar of zero. That is 140 for an answer of ten, and most of the scoring goes into raising the bar.
A search by several words already waited for one shard, which drew its samples.

**Choice.** That shard gets the query too. It weighs it by its own samples, searches, and says which query it ran. The gateway weighs as before, and keeps the hits only if its
own encoding is the same, byte for byte. The floor is just below the pilot's k-th document, with k = ⌊m + 3√m + 1⌋ and m = limit ÷ shards: the third, for ten of twenty.

The floor needs no argument about safety of its own. It becomes each shard's ceiling, and the top-up that mends a cut-off list mends a floor that was too high. So a stale pilot, an older one that
ignores the request, and one that lies all cost a round at most, and nothing goes through the version gate.

## What each part gains

All figures are from a shared Zen 5 with a load of 40 to 80 on 32 cores. Trust the ratios, and no latency.

One shard of 2M rows, with postings checked once and no block bounds yet. The floor here is the shard's own third document. µs a call, the mean of three passes in turn:

| queries | of 4,000 | no floor | floor | floor, and lists of 11 or 48 for 7 or 16 |
| --- | --: | --: | --: | --: |
| all | 4,000 | 329 | 225 | 231 |
| two or three words | 1,302 | 311 | 180 | 184 |
| one word | 679 | 217 | 138 | 141 |
| questions | 859 | 583 | 446 | 459 |
| claim numbers | 397 | 37 | 34 | 34 |

Twenty shards of 60,000 rows on four cores, at 300 typed searches a second. A throwaway build changed variant every second, and had `leastInSlice` scaled to 40, so that staff's slices suffice as they do
at full size. CPU is ms a search, for each third of a minute's run.

| | index nodes | gateway | top-ups a search |
| --- | --- | --- | --: |
| no pilot | 6.66, 6.69, 6.54 | 2.69, 2.40, 2.68 | 0.168 |
| a pilot with the samples | 5.88, 6.19, 5.56 | 2.64, 2.36, 2.55 | 0.110 |
| and in a round of its own for a lone word | 5.89, 5.72, 6.02 | 2.64, 2.32, 2.66 | 0.085 |

- **Longer lists.** A floor keeps lists short, so shards may be asked for more. That costs 3% of a call, and halves the top-ups, each of which is a call made twice and a round.
- **A round of its own** shows no gain in CPU on shards this small. The first table gives it 8% of a call at 2M rows, so it stays, for a busy gateway with four shards or more. It also serves where no one shard has the slice: seven shards, or a move.
  Queries with an identifier and no samples, and users who see too little for a slice, get none.
- **Two milliseconds.** I first let the pilot finish. The costliest query takes 0.86 s, and would then have taken twice that. So it stops after 2 ms of work. What it has found is still a floor, only a lower one, and it is asked again with the rest.

## Samples

A node with all sixty slices chose its tier as if it had one, and read each term's postings in all of them. Now the user's runs are first cut down to the slice, which also counts its rows for the tier.
Short runs are always cut. Long ones are only if the slice is a small share of few rows, since an auditor's one run would become 100,000. Rows are also looked up sixteen at a time, and only the lowest lots sorted.

| 2M rows, µs a call, the same samples | before | after |
| --- | --- | --- |
| one slice of sixty | 1,134, 1,247 | 296, 309 |
| every row, so that nothing is cut | 257, 365 | 221, 267 |

A shard of twenty has three slices, which I didn't time. What is left is a cache miss for each run of each term.

## Not built

| idea | why not |
| --- | --- |
| The pilot's first or second document as the floor | By arithmetic, up to 37% or 7% of searches would ask nineteen shards twice, against under 1% |
| A second wave, with a floor from five shards | Another round for every search. Not timed |
| One goroutine for the calls of a frame | Built as "one search at a time unless there is a backlog", which bounds its gain: 6.34, 5.36, 5.66 ms against 5.94, 5.77, 5.60. Their replies already shared a write |
