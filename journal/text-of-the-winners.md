# When to fetch only the winners' text

**Outdated:** text now comes [from memory](text-in-memory.md), and is always asked for.

**Problem.** Twenty shards each sent the text of their best two chunks, for an answer of ten. A typed search read 52 KB, and at full size that text doesn't fit in memory.
Fetching it after the recheck had lost once before (`messages-cost-more-than-searches.md`), with chunks of 100 bytes.

**What was built.** A round of fetches that costs few packets. They wait for the gateway's next send, and their replies join those of the searches that came in the same frame. A fetch has each document's label once.

Twenty shards of 60,000 rows on four busy cores, with the variant changed every second. CPU is ms a search, for each third of a run. The delay was 1 ms on every write between nodes, from a throwaway patch.
For the last pair, another process paged the content files out every 150 ms. The cores were saturated, so the medians show only a direction.

| | text | KB a search | index nodes | gateway | the gateway's segments | p50, ms |
| --- | --- | --: | --- | --- | --: | --: |
| in memory | with candidates | 46.6 | 5.89, 5.72, 6.02 | 2.64, 2.32, 2.66 | 33.3 | 39 |
| | afterwards | 16.4 | 5.94, 5.77, 5.60 | 2.86, 2.31, 2.56 | 33.2 | 67 |
| in memory, 2 ms apart | with candidates | 46.0 | 7.50, 7.49, 8.08 | 3.09, 3.13, 3.32 | 36.7 | 86 |
| | afterwards | 17.5 | 7.04, 8.25, 7.63 | 3.02, 3.47, 3.05 | 38.2 | 131 |
| on the disk, 2 ms apart | with candidates | 47.8 | 11.34, 11.75, 10.66 | 3.12, 3.34, 3.17 | 39.2 | 210 |
| | afterwards | 16.8 | 9.34, 8.64, 10.15 | 3.34, 3.17, 3.54 | 38.1 | 162 |

**My guess was wrong.** I expected the bytes to matter. On loopback, 30 KB cost what eight fetches do, and the round is pure delay. It is the reads of the disk that matter: 1.9 ms a search.

**Choice.** Both, by what the gateway sees. Replies say whether their node last found its text in memory. Candidates bring none when all of these hold:

- An eighth of replies say that it wasn't.
- The losers' text would be 12 KB or more. That leaves short chunks as they were, where the round lost on separate machines.
- The gateway is so busy that its sends are 6 ms apart. A lone caller wants the time more.

A search with `context` never asks for text with its candidates, since it fetches from the same shards in any case. Searches by vector go by the same rule, which I didn't time.

Text that is fetched later may have been erased meanwhile. A search took a newer fence for that only if it had taken none, and a short answer always has. It now gets one for its text in any case.

## What a full-size run should check

- `picket_gateway_fetch_rounds_total` should be about 0.85 a search, and `picket_gateway_search_read_bytes_total` about 17 KB. If they are 0.25 and 46, the rule isn't in force.
- The p99 with `leastDiskPercent` at 101, which turns the rule off. The third round should cost one send and one round trip, about 8 ms.
- With that constant at 0 on a corpus that fits in memory. A network that costs CPU for each byte may make the round pay there too.
- With `leastWastedBytes` at 0, on the default workload. Fetches now share their packets, so the earlier loss may not recur.
