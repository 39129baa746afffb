# A storm of reissues starved puts

Found by a model, which retracted a quarter of the documents and put them again, by callers who repeat. `picket bench` hid it, since it passed over documents that were still being written.

**How it showed.** With 600,000 chunks in 2 × 3 on five busy cores, 1,100 callers and 400 searches a second: single puts took 3.9 s at the median, and the searches' p99 was 1.2 s.

**Cause.** A refused put has been sent and read whole, and its caller repeated it after 100 ms. The gateway refused 2,100 a second, which took about a third of its time, and the callers' as well.
I had first suspected the lanes' shares, but a dump of the goroutines had the puts waiting for processors.

**Fix.** Beyond 100 a second, a refusal is answered up to 4 s late, once its body and its place have been given up. A longer queue would have done the same, but holds the bodies, and lets callers time out in it.

| one run of each | before | after |
| --- | --: | --: |
| refusals in the first 13 s | 27,538 | 2,742 |
| documents put again | 14,426 | 23,672 |
| a single put, median | 3,943 ms | 114 ms |
| the searches' p99 | 1,197 ms | 84 ms |

**Test.** `TestCallersWhoRepeatAtOnceCostFewRefusals`.
