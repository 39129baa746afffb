# Baseline

The tag `baseline` is commit `5888cfefdd11df16481da934cba737065dda2fcf`: the first on which the whole main job ran, with its
tests and CI. Later versions are timed against it, so `picket bench` keeps its flags and its last line.

The first run at 10M chunks was a few minutes earlier, at 1e49399:

```
picket bench --chunks 10000000 --shards 4
RESULT worst_p99_ms=118.04 min_recall=0.9835 violations=0 failed=0 rate=2995 cpu_ms=3.746
```

It checked 106,037 answers, under 500 permission changes and 200 version changes a second. The machine's 32 cores
were at a load of 40 from other work, so the latency is mostly queueing and says little.

The baseline is not a naive version. The parts were built side by side, so it already has the start-up rule,
hedging, and the first rounds of work on the vector search.
