# Overload: shed for a queue, and never for a delay

**Outdated:** [admission by queueing](admission-by-queueing.md) has replaced this regulator.

**Problem.** One run on a slow host [refused 42% of its searches and stayed so](words-end-to-end.md), and overloaded clusters answered [2 to 89%](typed-searches-by-interface.md) of what they could inside 80 ms.

The regulator cut the requests at work until they took 25 ms. Its only way out was to raise that to 1.5 times the quickest time of the whole overload, which it never forgot. So a delay that began
meanwhile held it at eight requests for ever, and its own refusals kept the backlog that it took for overload. A delay that is there from the start doesn't latch it, which is why my first simulation passed.

**The rule.** A lane lets its best recent rate times an allowed time work. That time is a little over the least that requests have lately taken, and at least 30 ms. Every two seconds the lane drains the queues to measure it,
as TCP's BBR does, and nothing is remembered for over four. Six constants replace ten.

| option | |
| --- | --- |
| Have index nodes report their queues | Not built. It misses the queues for a gateway's processors, in the kernel and in the client |
| Vary the window, and steer by how the time follows | Not built. Each of six gateways sees a sixth of the effect, and by estimate the noise of a round is as large as the signal |
| Drain at each lane's own times | Not built. Each would take the others' queue for a delay. So they drain by the wall clock, and clocks that differ only make them shed less |
| Drain to half of the window | From a cold start it took 12 s to bring 80 ms down to 55. It now drains to a quarter, or 15 ms' worth |
| **The mean rate** with the least time | My first version, and wrong: see below |

## Measured

The kernel had no netem, so a TCP proxy in front of the gateway added the delay. 1,500 searches a second, a stall, and then 45 ms of delay: the old regulator still refused **half** from 6 to 14 s later. The new one refused none.

Two shards on four quiet cores, and the driver on four more. Each run ramped up, and was then offered three times its best rate inside 80 ms. These are the answers a second inside 80 ms, with the first version, in turn.

| | the ramps' best | before | after |
| --- | --- | --- | --- |
| typed, 200,000 chunks | 1,324 to 1,778 | 1,207, 1,118, 1,127 | 1,056, 1,362, 1,358 |
| with 20 ms of delay | 1,068 to 1,375 | 619, 523, 490 | (its ramp stalled at 458), 1,116, 1,096 |
| by vector, 1M chunks | 3,906 to 5,342 | 4,296, 3,989, 4,508 | 3,742, 4,180, 5,267 |
| with 20 ms of delay | 3,672 to 4,000 | 1,019, 2,422, 3,610 | 3,149, 4,110, 3,687 |

Against each run's own ramp that is 70 to 124%, where it was 25 to 100%. The ramps' steps were coarse. Against the most that was answered at any latency, about 2,000 and 6,000, it is only 53 to 88%, since nodes work in batches.
Allowing 40 or 50 ms gave no clear gain, on hosts too noisy to tell much: 50 made a fifth of the answers late.

## Slow moments aren't a queue either

At full size, on hosts that lost up to half of their time to other tenants, the first version answered 660 of 3,000 a second with the index a third busy. My explanation is that the least time was that of a lucky round, and the rate that of
all rounds, so their product was under the window in use, round after round. With the best rate, a lucky round raises the rate by as much as it lowers the time.

| share of capacity, in `window_test.go`; two seeds | 0.2.0 | mean rate | best rate |
| --- | --- | --- | --- |
| inside 80 ms, at three times the capacity, with a delay of 25 ms | 0.92, 0.87 | 0.96, 0.95 | 0.97, 0.95 |
| of 40 ms | 0.91, 0.84 | 0.84, 0.83 | 0.90, 0.88 |
| answered of 0.7 offered, after a delay began in an overload | **0.05** | 0.70 | 0.70 |
| answered, with a delay of 90 ms that is 10 now and then | not run | **0.10** | 0.63, 0.85 |

The last row's test asks only for half.

The final version then ran as above, with finer ramps. **It has not run at full size.**

| answered a second inside 80 ms, of the ramp's best | | | |
| --- | --- | --- | --- |
| typed | 1,440 of 1,522 | 1,353 of 1,565 | 1,510 of 1,670 |
| with 20 ms of delay | 1,295 of 1,571 | **1,368 of 2,010** | 1,368 of 1,213 |
| by vector | 4,708 of 4,950 | 5,469 of 3,834 | 5,596 of 5,402 |
| with 20 ms of delay | 3,717 of 4,422 | 3,933 of 3,954 | 3,574 of 4,424 |

Eleven of twelve are over 80%. A ramp ends at its first slow p99, which may be early. Against the best ramp of each workload, typed searches have 64 to 75%, and those by vector 66 to 104%.

## What it costs

- A delay that begins during an overload passes for a queue for up to four seconds.
- A probe costs some rate where the delay is long, and an overload that begins cold takes several probes to settle: about 7 s at full size.
- At full size the median went from 32 ms at 1,000 a second to 67 at 3,000. That is queueing, so once a backlog has lasted a second, such a cluster refuses some searches that it would have answered late.

`TestARateThatSwingsDoesNotExcuseSlowAnswers` called the old regulator. It now drives the window, with the same rates and limit.
