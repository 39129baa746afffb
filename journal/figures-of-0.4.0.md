# The figures of release 0.4.0

The final code, 189eebaa, was timed in turn with earlier commits on 32 virtual EPYC cores, which the driver shares. Each was built with `make build`
and driven by its own `picket bench`, with the default workload and churn, and a seed that nobody had tuned to. Times are in ms, and rows are in the order run.
The p99 of a search is that of the worst-served kind of user, and recall is the lowest kind's.

## Against the release, 768fb053

```sh
for by in vector text both; do
  bin/picket bench --chunks 500000 --shards 4 --seed 48271993 --rate 2000 --warmup 2s --duration 10s --recall-samples 100 --by $by
done
```

No search failed in a run that finished. Other tenants held up the first three rounds: the cores waited 163, 136 and 117 s for the host, and then 6, 1 and 10 s.
So only the third pair is quiet on both sides.

| by | commit | p99 | median | CPU a search | recall | violations | a revocation's p99 | new version searchable, p99 | handshake's p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| vector | release | 34.75 | 10.32 | 3.783 | 0.9960 | 0 | 39.09 | 127 | 4.31 |
| | final | 19.67 | 8.16 | 3.516 | 0.9920 | 0 | 19.38 | 477 | 1.86 |
| | release | 14.26 | 7.69 | 3.553 | 0.9890 | 0 | 15.52 | 122 | 1.51 |
| | final | 17.92 | 9.01 | 3.823 | 0.9890 | 0 | 16.44 | 431 | 1.64 |
| | release | 11.88 | 6.77 | 3.177 | 0.9920 | 0 | 11.39 | 114 | 0.92 |
| | final | 14.04 | 7.72 | 3.446 | 0.9960 | 0 | 11.84 | 454 | 0.93 |
| text | release | 79.73 | 11.51 | 6.360 | 0.9990 | 0 | 43.03 | 144 | 4.26 |
| | final | 38.88 | 13.76 | 6.819 | 0.9980 | 0 | 33.01 | 428 | 3.16 |
| | release | 186.13 | 14.17 | 6.450 | 0.9990 | 0 | 103.55 | 226 | 6.07 |
| | final | 17.40 | 7.39 | 6.018 | 1.0000 | 0 | 12.66 | 466 | 1.09 |
| | release | 15.33 | 7.01 | 5.531 | 0.9897 | 0 | 13.34 | 115 | 1.27 |
| | final | 15.39 | 7.70 | 6.547 | 0.9990 | 0 | 13.68 | 425 | 1.94 |
| both | release, second round | 38.88 | 10.56 | 6.789 | 0.9960 | 0 | 26.60 | 122 | 2.73 |
| | release, third round | 18.73 | 7.88 | 6.274 | 0.9966 | 0 | 14.19 | 140 | 1.38 |

**By both, the final code has no figure.** Each round was given 120 s, on the wrong guess that a command takes 25 s. It takes 40, so the limit
cut off the last command in all three rounds of the final code and in the release's first.

By text, the requests differ: the release's driver sets `plain`, and the final one leaves it unset. The release's two high p99s there came with the host's noise, and show no gain.

### Worse than the release by over 10%

These compare the medians of three runs. No cause was looked for.

- **A new version is searchable later:** its p99 went from 122 to 454 by vector, and from 144 to 428 by text. Every run shows it, from 57 to 73 samples each. The target is 30 s.
- **The p99 by vector** went from 14.26 to 17.92, or 26%, which is inside the release's range. In the quiet pair it rose 18%, and the median search 14%.
- **A replica of the permission store holds more memory:** 482 to 550 MiB, against 356 to 383. The median rose 32% by vector, and 42% by text.
- **An index node's memory by vector** went from 256 to 282 MiB, just over 10%. By text it fell from 266 to 231.

The median CPU a search is level: 1% less by vector, and 3% more by text. But the noise raised the release's, and in the quiet pair the final code took 8% and **18%** more.

## Against the first version, 5888cfe

It searches only by vector. These runs are half as long, on another machine, which was quiet: the cores waited 2 s at most. No search failed.
The first version's generator was not compared with today's.

```sh
bin/picket bench --chunks 500000 --shards 4 --seed 48271993 --rate 2000 --warmup 2s --duration 5s --recall-samples 100
```

| commit | p99 | median | CPU a search | recall | violations | a revocation's p99 | new version searchable, p99 | load saved, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first | 7.97 | 2.41 | 5.214 | 0.9930 | 0 | 8.03 | 22 | 2.8 |
| final | 17.26 | 9.03 | 4.033 | 0.9820 | 0 | 16.91 | 475 | 5.5 |
| first | 7.97 | 2.52 | 5.373 | 0.9900 | 0 | 9.27 | 23 | 2.7 |
| final | 15.39 | 8.41 | 3.762 | 0.9890 | 0 | 14.22 | 436 | 5.4 |
| first | 10.26 | 2.36 | 5.224 | 0.9930 | 0 | 8.86 | 27 | 2.8 |
| final | 14.27 | 8.20 | 3.679 | 0.9900 | 0 | 13.23 | 390 | 5.1 |

At this size the final code takes 28% less CPU a search, and **is slower than the first version:** 1.9 times at the p99, 3.5 times at the median, 1.6 times for a revocation,
and 1.9 times to load. The corpus is a three-hundredth of the full one, so these runs say nothing of full size.

The final code's `--by both`, which ran out of time above, later finished alone on a busy machine with 10 s timed: a p99 of 33 ms, recall of 0.999, and no violation.
