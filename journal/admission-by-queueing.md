# Admitting searches by how long they queue

**Outdated:** [patient admission](patient-admission.md) has replaced how the window is sized, and when it narrows.

**Problem.** Shards shed different searches long before any gateway had the 768 reads under way that [its regulator](overload-window.md) waited for. An answer needs all shards, so
a fifth more than capacity gave no answers, and it didn't recover. Calls that moved from a silent replica were outside the budget of hedges, so a slow link doubled them.

**Rule.** A replica reports how long it worked. The rest of a round's time, less the quickest ping, is queueing. A *loose* window allows 150 ms of it, and at least 96 searches.
While a caller asks for 1.3 times what is answered, its window is *tight* at every gateway, and is steered to between 24 and 48 ms. Only a queue that keeps growing leads to refusals.
One budget pays for hedges, moves and repeats, and hedges leave a reserve for the calls that a paused replica holds.

A replica's own queue would have been the obvious signal. It misses the kernel's queue, the link and the gateway's processors, so it was not built.

## What was tried

On a fake clock, with 3 or 6 gateways and 16 to 96 seeds: the share of capacity that is answered inside 80 ms. A *ramp* rises to three times capacity, and in a *join* two gateways come late.

| design | result |
| --- | --- |
| One target of 40 ms, and a delay that cuts don't cure is excused | Real processes refused a tenth at 70% load. One gateway's wrong excuse made a queue, which the others excused too: 0.00 |
| Loose until a queue is seen, with no bound before | A burst overshot, and shards shed 9,000 calls. Those counted as a high rate |
| Each gateway turns tight by itself | A step: 0.91 or more. **But 13 of 16 ramps and 14 of 16 joins gave 0.03 or less:** a loose gateway takes what the tight ones give up, and then has no cause to turn tight |
| The same, and also tight when the loose window is full ([patch](admission-by-queueing.patch)) | 6 of 16 ramps and 7 of 16 joins |
| **Shards repeat that a caller is pressed** | No ramp failed. It costs one bit each way |
| A floor of 0.65 of the best rate, against delays that are no queue | Best rates are of different moments, and added up to over capacity: 13 of 16 joins failed |
| A window that its floor holds is loosened, at its own time | Gateways took turns for ever, in about 1 run of 50. **By the wall clock:** none of 576 |
| A floor of 0.4 of the best rate, and loose windows from 32 | Best on the fake clock, 0.85 or more. **Real processes answered half** of a load that they could hold, since nodes work in batches |
| **A floor of 0.7 of the loose rate, and loose windows from 96** | That load is answered whole. The worst of 40 seeds: step 0.89, ramp 0.89, join 0.88, and 0.74 at 1.5 times capacity |
| A floor of 0.85 | Joins failed again |

My wrong guess, three times over, was that a rule which is stable for one gateway is so for six. The other was that a cluster has one capacity: sixty index processes on two cores answered
900 a second with 96 under way, and 1,750 with queues of two seconds.

## Real processes

Twenty shards of three on two cores, and six gateways and the driver on four more. **The machine had a load of 100 to 350 on 32 cores, and 15% of steal,** so capacity swung twofold between runs,
and at 70% load few searches were inside 80 ms. Capacity is what 96 callers got just before. These runs lack the last small change to the regulator.

| offered three times capacity | | | |
| --- | --- | --- | --- |
| capacity | 964 | 1,345 | 702 |
| answered inside 1 s | 0.67 | 0.56 | 1.15 |
| inside 80 ms | 0.33 | 0.17 | 0.00 |
| of the index's work, wasted | 2% | 2% | 0% |

No shard shed a call. With six shards of two on one core, an earlier version gave 1.07 and 0.68, in one run. On a link of 8,000 packets a second, hedges were at most 0.1 a search.

One run each, with the prototypes and then with this: beside `--paste one-user` the p99 was 73 and 35 ms, and with a paused replica 17 and 19. A silent zone, with this alone, failed no search, at a p99 of 55.

## What stands in the way

- **The musts, 0.9 and 0.5, are met on the fake clock, and not shown on real machines.** A tight window may give up three tenths of the rate where batches matter. The loose rate is also
  a moving mean that has reached only about 0.83 of capacity when the window turns tight, so the floor may be 0.58 of it. Measuring that rate better is the next step.
- **A gateway whose own cores are full** needed more: see [a full gateway](full-gateway.md).
- Over 24 seeds, the test of gateways that join late fails 3: a share of 0.66 inside 80 ms, an uneven part, and a late answer afterwards. It runs two seeds.
- A median delay of over 150 ms that is no queue, and that pings don't show, leaves a gateway 96 searches at work.
- Replicas of 0.3.1 report nothing, so until all are upgraded only the lane's own bounds apply.
