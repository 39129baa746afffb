# What holds up a store's small writes

All on 32 cores at a load of 100 to 200, old and new side by side.

| problem | change | before | after |
| --- | --- | --- | --- |
| 12,000 entries behind, with their waiters (`BenchmarkCatchUp`) | a heap and two maps | 1,640 ms | 14 ms |
| a revocation beside eight bulk writers, p50 / p99 | rehearsals | 155 / 346 ms | 9 / 63 ms |
| a retraction beside eight writers of 10,000, p50 / p99 | those count as bulk | 1,957 / 2,631 ms | 183 / 481 ms |
| a start after a power loss, 90,000 small writes (`BenchmarkReplay`) | flush by work done | 4.0 s | 1.3 s |
| the same, after 580,000 puts | | 1.2 s | 0.75 s |

**Rehearsals.** Nine tenths of applying a bulk write was evaluating it, spread too evenly over reads, maps and allocation
for tuning to give a factor of ten. Splitting the write would end its atomicity. So replicas evaluate it before it enters
the log, and use the outcome if no key or prefix that it read has changed. The bulk writers took 5 to 14% longer, the second figure with
the history's new compression. The version store writes the revision into its records, so it can't rehearse, and a small
retraction still waits for one large one.

**Replay.** My first bound counted entries and bytes, and did nothing for a load (2.3 s against 1.6): large puts are
little log and much work. It now counts changed keys too. The 10 s at full size were not reproduced.

**The indexes after an upgrade.** The first permission write scanned every fact. Now each command scans about 20,000, and
the leader proposes steps until they are done. With 4M facts on two busy cores that took 3.5 s, so about 13 s for 15M, and
revocations meanwhile had p50 113 ms and p99 612 ms. The folders (40,000 there) are still one step. Until the end, a load's
removal of a membership scans what is left, once for each command.

**Names that are gone** stay in the Seen bucket, and pins stay. Dropping a name needs a count of the facts that mention it,
and would turn a repeated revocation into `not_found`, where the specification says that it succeeds. A pin can't go while any
file might still hold the row.
