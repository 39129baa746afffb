# A faster scan of uniform vectors: not taken

**Problem.** Uniform vectors miss 80 ms at full size, and the prototypes promised 1.6 times from fewer cells. These are the engine alone, in µs, three runs in turn.
The new form streams long runs through one kernel, and lets a shard aim at the merged ten. It is commit 7fdc4c8, on the branch `scan`.

| | old | new |
| --- | --- | --- |
| uniform, 25M rows, the workload's mix | 1,095; 1,560; 1,522 | 1,003; 1,273; 1,057 |
| uniform, 7.5M | 522; 368; 518 | 265; 356; 408 |
| uniform, 25M, staff, AVX2 | 1,503; 1,488; 1,501 | 940; 939; 1,008 |
| clustered, 7.5M | 130; 112; 107 | 131; 135; 143 |

That is about 1.25 times on uniform vectors, but clustered ones may be slower, and recall was only emulated. So it is not on main.

**What lost.** With 1,024 cells, staff took 1,130 to 1,265 µs, against 1,021 in row order; the prototype's gain didn't reproduce. Aiming the walk fully took auditors' recall to 0.70.
Touching memory ahead, and several streams at once, were both slower than one plain stream.
