# The shard: when to merge

Figures are from `BenchmarkShard` at 7.5M rows, with two Ps on a busy machine.

## One ratio, set by the inflow

A trickle wants few segments, and a load wants few rewrites. Each size of segment rewrites about ratio times the
inflow, so the ratio is 15,000 rows a second over the inflow, between 1/4 and 32. Replicas see the same writes, so each
draws its upper bound from 24 to 40; otherwise all three would start their full merge together.

## Cells made large merges ten times dearer

The policy was tuned when a merge cost 0.6 µs a row. Then the engine began to cluster segments of a million rows or
more, at 7 to 10 µs a row. A load at 25,000 rows a second:

| | merges with cells | their time | from the end of the load to one segment |
| --- | --: | --: | --: |
| before | 5 (1.5M, 2.5M, 2.1M, 7.1M, 7.5M rows) | 172 s | 96 s |
| such merges wait for the load to end (d474d40) | 1 | 55 s | 64 s |

The 7.1M merge began shortly before the load ended, and the rest was just large enough to cause another. The
nine seconds beside the merge are mostly spent deciding that the load is over. A load that never ends gets its large merges
once 32 sizeable segments wait. `policy_test.go` runs the policy on sizes alone.

## Searches during a merge

Other searches had a p99 of 8 ms during a full merge, against 2.7 ms without. I expected my own long loops, and had
already made them yield. An execution trace showed one that didn't (a sort that looked up a map in its comparison,
45 ms; fixed in 6daffdc), but mostly something else: every first touch of a huge page held the merge's P for about
9 ms. Populating the engine's memory by `madvise`, a system call that gives up the P, removed those stalls from the
trace, in a trial, and gave 5.5 ms. What remained looked like the machine's other load.
