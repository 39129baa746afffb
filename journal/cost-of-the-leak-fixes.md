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
