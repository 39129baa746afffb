# The fault scripts, power cuts, seeds and chaos before 0.4.0

Everything here was run by a model that had written none of the product, on six cores that the runs shared, of an overloaded machine.
No run showed a leak or a loss. The checkers were wrong three times. Another failure was first put down to the checker too, and a review found it to be the product's.

| check | commit | outcome |
| --- | --- | --- |
| 395 scripts of earlier bugs, without the 6 on overload | a19092c9 | 380 passed. 12 of the other 15 passed at 4f966f4c with more CPU, and 3 were replaced |
| Nine kinds of restriction, over 16 ways to move a text | a19092c9 | All 144 stayed closed |
| 12 power cuts on ext4, under load | a19092c9 | None of 3,046 writes or 3,066 trail entries was lost |
| Seeds 4,000,000 to 4,019,999 of the simulation | a19092c9 | **Four failed**: three by a write's date, and one by the model's fault. The three came in the first 3,000, and the rest were run with a looser check of dates, since withdrawn |
| Those four, and 3,000 of the seeds | b7399908, with both mends | Passed, and the planted bugs are still caught |
| `picket chaos --duration 30m --seed 4000068` | a19092c9 | **Failed**, by the rig's fault. No other check was broken, with 414 faults, 91,081 writes and 2,097,638 results |
| `picket chaos --duration 20m --seed 4000069` | b7399908 | Passed, with 484 faults, 121,488 writes and 2,695,454 results |
| The scripts again, and the 144 moves as one more | 007bed65 | 395 of 396 passed. `stale-shard-passes-for-complete-after-restart` could not run: its gateway wasn't listening after a fixed sleep of 1 s |
| That script, and the five that shift a clock | dbe32a58 | Passed |
| Seeds 1 to 1,000, seeds 4,003,000 to 4,003,999 and the planted bugs, with the strict check of dates | 6de12790, before its rebase | Passed, and all were caught |
| `picket chaos --duration 30m --seed 4000070`, on eight cores of its own | d9c3d9eb | Stopped after 12 minutes, for newer code. It had **five violations**, [by the checker's fault](bugs/chaos-dates-woken-snapshot-by-its-time.md) |
| The same | 189eebaa, the final product code | **Failed** with three of that kind and no other. The mended checker passes its record: 893 faults, 266,731 writes and 6,140,924 results |
| `picket chaos --duration 5m --seed 4000071` | 189eebaa | Passed, with 153 faults |
| Two runs of 3 and 4 minutes, on three busy cores | the mend of typos, and 03b29e38 | No violation, but both **failed** their floors of answers and writes |

## The scripts

The first pass ran seven at once on four cores, beside `picket chaos`. That was too many.

| scripts | first pass | again, unchanged |
| --- | --- | --- |
| `old-release-lifts-limits-for-good`, `old-release-opens-upgraded-data` | The earlier binary wasn't built yet | Passed |
| `clean-restart-waits-for-dead-gateway`, `return-from-copied-disks-skips-hearing` | A gateway wasn't listening after a fixed sleep of 2 or 3 s | Passed |
| `followers-wait-for-history-of-dead-replica`, `gateway-keeps-memory-of-dead-names` | A bulk write of the set-up timed out | Passed |
| `large-retraction-never-marked`, `keep-superseded-put-never-fits`, `kept-versions-never-expire-after-bulk-put` | A bulk load or its indexing passed 60 s | Passed |
| `form-letters-stall-version-store` | A retraction took 7.5 s, against a limit of 5 | 3.5 s. Side by side with 0.3.1: 2.4 s, against its 2.6 |
| `reissuing-retracted-documents-starves-searches` | Nine searches in ten took up to 111 ms | 18 ms |
| `brackets-in-search-box-hold-up-revocations` | The slowest revocation took 1.8 s, against 1.5 | 0.3 s |

Three use what 0.4.0 withdrew, and stop before their verdict. Each passed in a copy with only its set-up changed:

- `retract-preview-omits-documents-that-go` expects a feed's old id to stay in service. The copy judges the ids that were served. The bug's trigger is gone, so that shows little.
- `review-answers-are-missing-from-the-history` expects a feed's move to raise a question. The copy moves a sentence between files, and keeps or releases its wall. It has no provisional retraction.
- `purge-receipt-omits-cache-and-log` sets `--slow-search-text`. The copy logs slow searches without it, and still searches the log and the cache.

A second model, which wrote none of the copies, ran each beside its original on d8c5631a, which has the three bugs.

| script | original | copy | as strict? |
| --- | --- | --- | --- |
| preview | Fails | Fails, on the same id | Yes. It also checks that the retraction happened |
| review | Fails | Fails | Not with `HOW=retraction`, which the copy takes for a wall's release. A variant that retracts a file and moves its text fails on d8c5631a with "its file is gone", and passes on 007bed65 |
| purge | Fails, on the cache and the log | Fails, on the cache alone | For the cache. Only the withdrawn flag put text in the log, and `e2e/search_records_test.go` checks that it is refused |

## A slow replica that too few outvote

Seeds 4000297, 4001301 and 4002831 dated a write early, by 0.9 s to nearly three hours. In each, the leader's clock was slow, the store's time floor was too old to convict it,
and the gateway had heard too few sound replicas since its start to make a majority. The manual promised a right date with any one wrong clock.

It is [the lone replica's tie](dating-the-log.md#one-replica-two-clocks) again. With one of three replicas unheard, a slow one looks just like a sound one
beside a fast replica and a fast gateway, and those two may be one host.

| option | result |
| --- | --- |
| The gateway's clock breaks the tie | Not built. One fast host would then date writes late, which can hide a lost revocation from a gap |
| Hold the write until a majority agrees | Not built. One dead replica and one wrong clock would stop revocations |
| The leader trusts its own count over its wall clock | Not built. A leader that has just started has no count, and that cap is what ends a count that ran ahead |
| The earlier clock counts, as it did | Chosen at first, in 609c651b, with a narrower promise and a looser model. Both are undone |
| **Hold the write only in that tie** | Chosen, after a review |

The review agreed that the gateway can't tell from what it has heard. But it can ask, and it can refuse.

- The contract promises nothing of dates, and allows `unavailable` for clock uncertainty. The manual's promise is ours.
- An early date reaches no search: expiry goes by the fence's interval. It only widens a gap. But the write is in a `restore --to` of a time before it was sent,
  `explain --at` has it too soon, and `audit changes` misses it in the range where it belongs. Those are wrong answers. This is from reading the code.
- The unheard replica need not be down. A sender that has just started may simply not have heard it yet.
- Holding every write until a majority agrees would stop too much. `Clocks.Date` now gives no date only if it would be over 500 ms behind the sender's clock, and an unheard replica could move it.
  The client then polls every replica and tries again, for the 10 s that any write has. A write from a sender that had heard only a minority used to go undated, for its leader to date. It now waits too.

The cost: with one replica down since the sender started, and another slow by less than the floor's age, that sender's writes are refused, revocations included.
So are those of a fast gateway beside a fast replica. Its searches are refused then already. The write is refused under a sound leader too, whose count would often have dated it rightly.

On a real cluster with one replica stopped and one 6 s slow, a new gateway refused a search, and a revocation after 10 s. Once the third replica was back it took a write at once, with the right date.
With the strict model, the three seeds fail without the change and pass with it.

## A survivor without the history

Seed 4017035 reported an answer without an acknowledged write, after two of three replicas went back. Nothing was lost. The third was fetching the state,
installed it 0.1 ms later with every write, and was elected. But a fetched state has a gap in its history, and the only replicas that could fill it had gone back, as `status` said.
The model forgets a store's log at such a fault and reads it again, so it never saw the write. With a model that forgot nothing, the seed's later answers were right.
The simulation already withheld that fault from a store with a gap. Now it does during a fetch too.

## A spare that took an unnamed place

A doubled `spare add` left a second spare while `repair_after` was 3 s. A new serving copy took 11 s to start, so the controller rightly gave its place away.
The copy said so and exited. No command had yet told the operator's `cluster.json`, so the rig counted a crash, and started it nine more times.
The rig now asks the cluster when a node exits with those words. `TestANodeThatASpareReplacedHasNotCrashed` fails without that.

## Not tried

- The scripts' controls, and power cuts on XFS or Btrfs, or with a planted bug.
- `picket chaos` at its full pace. The first two runs had about 40 and 85 writes a second of the 150 that it asks for. In the first, 78,176 queries were refused or unanswered, beside 204,593 answers.
- `picket chaos` with `--upgrade-from`. The scripts and the 20,000 seeds on the final code.
- A gateway's lost trail in a list that names a problem: that optional check had no observation in either run.
