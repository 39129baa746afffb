# A named model of up to 64 dimensions got the slow engine

**Problem.** Only the built-in embedding used `nearest`. Any named model got `long`, which was 19 times slower on 25M rows of 64
dimensions. So the engine that was benchmarked served no real user.

**Decision.** Vectors of up to 64 dimensions are padded with zeros, and go to `nearest`. Its rotation spreads them over all 64 components, so its
margins hold as they are. On the same rows, a named model and the built-in embedding now run the same code.

**A wrong guess.** I took the 19 for a property of the engines. It is one of the benchmark's vectors, which have no common mean. `long` takes the
mean out and `nearest` didn't, so on learned vectors the plain switch was five times *slower*: all rows had the same signs, and each was
scored. The switch pays only with the centring that `nearest` has since gained.

Mean µs with every row visible, and recall (`BenchmarkShortModels`; single runs on a busy machine). The made sets have 1.1M rows, with falling variances.

| dimensions; cosine of unrelated rows | `long` | `nearest`, uncentred | `nearest` |
| --- | --: | --: | --: |
| 8; 0 | 2,859 (0.987) | 259 (0.992) | |
| 32; 0.2 | 1,767 (0.990) | 360 (0.984) | |
| 64; 0 | 1,953 (0.984) | 263 (0.974) | |
| 16; 0.5 | 2,124 (0.988) | 2,988 (0.997) | 390 (0.991) |
| 48; 0.7 | 2,424 (0.975) | 9,563 (0.995) | 518 (0.986) |
| 64; 0.8 | 2,485 (0.966) | 16,537 (0.998) | 408 (0.993) |
| fastText on real text, 2.2M × 64 | 5,587 (0.979) | 25,964 (0.996) | 1,169 (0.987) |
| the same, seeing 3% | 481 (0.973) | 518 (0.994) | 104 (0.993) |

No score of `nearest` was more than 0.0011 from the exact one.

## Existing segments

| option | |
| --- | --- |
| Drop them as another format | No new code, but each node would make its postings again too, and serve nothing meanwhile. Going back would do the same |
| Convert the codes | Needs no content. But a row would keep `long`'s error, three times `nearest`'s, and its hybrid score would depend on its history |
| **Search both kinds, and let merges remake the old from content** | Chosen. It is the path that mends damaged vectors, without the refusals |

Nodes write `long` until protocol 6 is in force, so 3d7133f8 can take any disk back. Clusters of 0.2.0 and of 3d7133f8 were upgraded, the
latter with one node going back, and finalized under `picket bench --by both`. No search failed, no check did, and no segment was dropped.

**What it costs.** The merge that remakes a segment holds the new vectors in memory beside the old, about 150 more bytes a row, where other
merges stream them to the disk. That was tried only at 200,000 rows. `vector/changeover.go` can go once no release has such segments.
