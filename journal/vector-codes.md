# How a row is stored

**Problem.** 7.5M rows a shard, about 110 resident bytes a row, scores good enough to order the global top ten, and
a first pass cheap enough to read every visible row. The probe kept float32 (256 bytes) beside one-bit codes.

## Chosen (c5357ed)

Signs (8 bytes) to scan, one byte a component (64, one cache line) to score, three more bits (24) to order the
winners. All after a fixed rotation, so that the error of the signs is the same for sparse, dense or off-centre data,
and nothing has to be trained or centred. `AddFrom` copies codes and tails, so merges lose nothing.

These were decided by arithmetic, and not built:

| option | why not |
| --- | --- |
| byte codes alone, with a scale for each row | error 0.00075 against a gap of about 0.002 between the 10th and 11th: 1.5 to 2 points of recall |
| byte codes, and the original vector for every hit | a content read for each of five hits, on every shard, perhaps from disk |
| four-bit tails | 116 bytes a row |
| two-bit signs | doubles the scan, which was already the larger half of a search |
| 4-dimensional product codes in place of signs | correlation 0.81 against 0.80, for a trained codebook |

## What memory costs here

I guessed 10 ns for a random cache line, with enough loads in flight. Scoring a random row took 15 to 45 ns, and
more in a 480 MB array than in a 64 MB one, both on huge pages; I suspect nested page walks,
and did not confirm it. The first full-size run was two to five times slower than my estimate, and three quarters of its profile
was loads.

Go has no prefetch instruction. Nanoseconds a 512-byte block, median of 41 alternating trials, on a shared machine:

| run length, blocks | in order | 8 streams | touch, then scan, in order | touch in 8 streams, then scan |
| --- | --: | --: | --: | --: |
| 1, AVX-512 | 151 | 151 | 115 | 110 |
| 4 | 131 | 115 | 119 | 90 |
| 16 | 90 | 63 | 97 | 70 |
| 256 | 40 | 52 | 61 | 56 |
| 1, AVX2 | 314 | 323 | 136 | 135 |
| 4 | 178 | 152 | 131 | 105 |
| 16 | 110 | 94 | 115 | 78 |
| 256 | 51 | 66 | 87 | 77 |

So `kernel.Fetch` touches in streams unless runs are long. It matters most for AVX2, whose longer loop lets the
processor see fewer loads ahead. Scanning in streams without touching won this table at 16 blocks, but a rough
version of it in the real search (which copied the sums back into order) was 8% slower, and I dropped it.

## Two looks (bfa8652)

Cutting against the bar of the moment scores many rows that the final bar would have spared. Keeping the sums,
scoring only the likeliest rows at once, and picking the rest against the nearly final bar took the rows scored on
uniform vectors from 5,572 to 3,934 at 1% visible, and from 23,937 to 15,298 at 10%, for 0.3 to 0.5 points of recall.

The margin, in deviations, on the same runs: 2.0 gave recall 0.984 at 10%, and 1.7 gave 0.971 with 9,958 rows
scored. Row order uses 1.75 (f907440).

## Near-duplicates (b1878b0)

The tests passed at 70,000 rows, and the same generator gave recall **0.943** at 7.5M, where families have thousands
of members. Queries whose tenth neighbour scored above 0.999 had 0.62. Four causes:

1. More rows tied within the tails' error than the 256 ties kept, so the cut among them was random. Near a score of 1,
   nearly all of that error is the rounded row's length, so scores above 0.9 are now divided by it.
2. The signs' noise doesn't vanish at cosine 1 as I had modelled it, and a family shares it, so whole families were
   lost. The cut now leaves more room there.
3. Among thousands of ties, the bar is the luckiest roundings: about 1.006. A slack of 3.5 deviations under that
   dropped true winners. It is 5 now.
4. The same inflated bar made tight cells look unreachable. My first fix lowered the cut by the tails' error, and the
   new test went from 0.94 to 0.87. The bar's error is the codes', eight times that; tight shells now allow for it.

The regression test is `TestLargeFamilyOfNearDuplicates`.
