# What the fixes to leaks cost the main job

`picket bench --chunks 200000 --rate 1000 --duration 8s --warmup 2s`, on an otherwise idle machine of 32 cores: three runs each of bf3c720 and d230d92, in turn.
Every answer was checked, and none broke a promise.

| | bf3c720 | d230d92 |
| --- | --- | --- |
| p99 of the worst-served kind of user, ms | 6.7, 6.3, 6.4 | 8.4, 7.2, 7.6 |
| CPU a search, ms | 5.1, 5.2, 5.4 | 5.1, 5.5, 5.8 |
| the load is saved, s | 3.1, 2.0, 2.2 | 2.2, 2.6, 2.5 |

The p99 is about a millisecond higher in each pair. I didn't trace that. These runs are short, small and by vector. They have no import, no words and no
large merge, where [links](links-between-files.md) and [zeroing](zeroing-removed-files.md) cost most.

## With the fixes to recall, the stores and the index

`picket bench --chunks 1000000 --rate 1000 --duration 8s --warmup 2s`, `--by vector` and `--by text`, in the same way: bf3c720 and 3343636. None broke a promise.

| | bf3c720 | 3343636 |
| --- | --- | --- |
| by vector: p99 of the worst-served kind, ms | 7.5, 7.3, 6.2 | 7.9, 8.9, 8.3 |
| by vector: CPU a search, ms | 5.5, 5.2, 5.0 | 5.9, 5.4, 5.8 |
| by vector: least recall@10 | 0.976, 0.980, 0.980 | 0.987, 0.985, 0.986 |
| by text: p99, ms | 13.6, 15.0, 16.2 | 17.9, 14.9, 15.6 |
| by text: CPU a search, ms | 6.6, 6.6, 7.0 | 7.1, 6.7, 7.3 |
| the slowest retraction of each of the six runs, ms | 12 to 19 | 51 to 82 |

I didn't trace the slowest retraction, which is one of about 300. Larger shards pay [more for recall](recall-for-every-question.md).

## The nightly import

[The last section](#020-against-012) has the times for the release. Its imports were these, each on a new cluster from `picket up --dir c`.
I didn't trace why a night takes over twice as long. The files are unlike each other; [alike ones](bugs/policies-from-clause-library-import-slowly.md) cost more.

```sh
mkdir -p f/c{0..199}
awk 'BEGIN { srand(1); for (i = 0; i < 6000; i++) { f = "f/c" i%200 "/n" i ".md"
  for (s = 0; s < 30; s++) for (w = 0; w < 12; w++) {
    for (n = int(exp(rand()*10)) + 26; n; n = int(n/26)) printf "%c", 97 + n%26 > f
    printf(w < 11 ? " " : s%3 == 2 ? ".\n\n" : ". ") > f }
  close(f) } }'
time picket import --dir c --folders f
time picket import --dir c --folders f
for i in {0..59}; do echo "The adjuster called about claim $i." >> f/c$i/n$i.md; mv f/c$i/{n,r}$((i+200)).md; done
time picket import --dir c --folders f
```

## 0.2.0 against 0.1.2

What this release's fixes cost: three runs of each, in turn, on 32 idle EPYC cores. The searches are `picket bench --shards 2 --duration 10s --warmup 3s`,
with `--chunks 2000000` by vector, and `--workload typed --chunks 300000 --rate 1000` by words. The imports are of
[6,000 generated Markdown files](#the-nightly-import).

| | 0.1.2 | 751eab01 |
| --- | --- | --- |
| by vector: p99 | 11.4, 9.9, 8.8 | 12.0, 10.8, 16.5 |
| its CPU for one search, ms | 2.50, 2.41, 2.39 | 2.76, 2.70, 2.77 |
| its recall@10 | 0.984, 0.986, 0.980 | 0.990, 0.992, 0.989 |
| by words: p99 | 17.4, 18.1, 18.5 | 26.1, 27.3, 20.1 |
| its CPU for one search, ms | 7.6, 7.5, 8.1 | 9.9, 9.0, 9.1 |
| a first import, s | 1.09, 0.96, 1.06 | 1.38, 1.24, 1.34 |
| a night without changes, s | 0.50, 0.44, 0.48 | 1.12, 1.07, 1.05 |
| a night with 60 edits and 60 renames, s | 0.64, 0.58, 0.67 | 1.59, 1.35, 1.33 |
