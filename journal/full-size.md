# What the full-size runs showed

This is the first full-size cluster: what it changed, and what I meant to do next. The second showed much of that to be wrong
(`hedging.md`), and `docs/performance.md` has its figures.

**No rehearsal.** Small clusters were refused three times for want of machines. When four came, I grew them to the full
cluster at once, since it might not come again. Seven of the 60 index machines failed to start, so four spare machines and
one of the drivers took their nodes. The first full-size run then worked unchanged.

**Uniform vectors collapsed.** At 3,000 a second only 1,296 were answered, though the index had the CPU for about 2,400.
An index node lets a queue reach 250 ms, and a gateway hedged any call after 200 ms whatever its budget said. So once
queues formed, every call was sent twice. With that delay at 1 s (e8aaeb2), 2,500 offered gave 2,240 answered. I didn't run
3,000 again, so the two aren't a clean pair. Either way it is short of the 3,000 asked for.

What is left there is the scan itself: a member of staff sees 245,000 rows of a shard, and uniform vectors offer no cell to
skip. Not built, in the order that I would try them:

1. Let the searches of one beat share a pass over the runs that they have in common.
2. A score floor. A shard holds half of one of the ten winners, yet works to perfect seven.
3. Ask for fewer where top-ups are rare. Seven is for documents whose chunks sit together, which uniform vectors lack.

**`limit` 100 overloads the gateways.** A profile at 430 a second on one gateway: 3.2 ms a search, of which system calls
19%, the recheck 16% (cache misses in the mirror; 29% of searches top up and recheck twice), seals 7% and encoding 7%. I made
the encoding cheaper (826ecb3). No one part is large enough to give the factor of two that is needed.

**A paused shard sheds searches as well as making them `partial`.** Until its replicas count as down, about a second, searches
wait and fill the gateways' 512 places. After it wakes, it works through calls that nobody is waiting for. Calls should carry a deadline.

**One machine beat 73** at low load, 10 ms against 35, and matched them at peak. Most of the cluster's latency was its network.
