# Keeping the postings in memory, and an overload that fed itself

**Problem.** At full size, searches by words had a p99 of 93 ms at 1,000 a second just after a load, and 190 to 680 after a restart. At 1,500 and 2,000 the cluster sometimes
collapsed and stayed so, though its index machines averaged under 60% busy. One shard's benchmark showed neither.

**Method.** The reference cluster as 20 × 3 with six gateways, on shared virtual machines. Runs are of 20 to 28 s, in the order given, with each index node's metrics read every second.
They were not alternated, and each step was undone by the next only in part, so trust the large differences alone.

## The postings

A node has 4.4 GB of postings, 1.6 of heap and vectors, and 6 of text that streams through what is left of 8 GiB. A sweep touched the postings every 15 s, and I had thought that enough.
After a restart, nodes had up to 3,500 major faults a second, and single calls took 300 to 800 ms. The postings were also in small pages, 0.1 to 1 GB excepted: a machine whose memory is full
has no huge ones to cache a file in, however it is written.

| at 1,000 a second | p99, ms: staff; the worst kind | the index's CPU, ms a search |
| --- | --- | --: |
| the sweep, just after the load | 63; 93 | 40 |
| after a restart, and `MADV_COLLAPSE` from another process | 124; 679, and then 69; 188 | 46, 43 |
| `MADV_COLLAPSE` in the sweep, after a restart | 139; 633 | 53 |
| **and `mlock`,** from another process | 48; 75 | 38 |
| both in the sweep (a13b87e), three runs | 54; 87, 58; 82, 58; 85 | 39, 38, 38 |

**Huge pages alone lost.** Making one takes memory from other pages of the same file, and a new one that nobody has mapped is the first to be dropped. So the sweep now locks first, and joins
only a file that is wholly locked (e9aef9a). I didn't time locking without joining, so the huge pages' own gain is unknown, and at most the 5% between the first row and the last.
Five of sixty machines refused to join pages at all, and were no slower that I could see.

| other option | why not |
| --- | --- |
| Reading text past the page cache | Where a third of the text fits, as for vectors on 6 × 10, the cache saves a third of the reads |
| Locking whatever the shard's size | A shard that outgrows its node, or several nodes on one host, would be killed where they now slow down. So each 32 MiB is locked only while a sixth of the memory is spare |

The sweep's touching stays, for what isn't locked. A process may lock only 8 MiB unless it is told otherwise, so the systemd unit raises that.

## The collapse

Under a backlog the index was asked three times as much as usual: 9,600 hedges a second from each gateway, against 30. A call was hedged free of budget after 1 s, which was meant to be
"well past the queue that an index node allows". But that bound was for each user, and thousands of users with one call each could queue for three seconds. Then every call was late, so every call was sent to every replica.

Three changes were made together, so their own gains are not known: the queue holds 250 ms of turns for a credential, the free hedge goes only to a replica that is answering in good time (both 7961b1b), and the client and
the gateway shed sooner (`fewer-packets.md`).

| offered | before: answered a second; inside 80 ms | after |
| --- | --- | --- |
| 1,500 | in one run of five, 20; about none | all; the p99 was 67 for staff and 119 for auditors |
| 2,000 | 200; about none | |
| 3,000 | | 1,491; 1,452. Revocations had a p99 of 56 ms |

## What gained nothing

- **One passage with each shard's reply,** for two: the index's CPU went from 33.0 to 32.3 ms at 1,500 a second, and the second rounds for text nearly tripled.
- **No hedging under 300 ms** made 1,500 a second worse, with 8% failed. I had blamed the hedges of costly searches for the first slow seconds. It was probably the page faults.
