# Admission that waits out stalls

**Problem.** [At full size](where-the-time-goes.md), admission refused 1.5 to 2.3% of 3,000 searches a second, which 0.3.1 answered, and 8% from cold. The slowest 1% waited 65 to 105 ms for it. The refusals came 150 to 280
in a second, which is about half of one gateway's load. Hosts there stall for 100 to 400 ms, or lose half of their time for seconds. [The regulator](admission-by-queueing.md) allowed 150 ms of queueing,
and took any queue that grew for 400 ms for an overload. A slow host makes such a queue too.

**Rule.** A slow host changes what is answered, and a burst what is asked. So:

- A window is 600 ms of the best recent rate wide. Index nodes hold three times as many calls, so that this doesn't make them shed.
- A queue is an overload within a second only if 1.3 times that rate is asked for. The mean of what is asked spans a second, so a pause and what it held back cancel.
  Otherwise the queue must stand a second long for a second. A window that is under 1.5 s old knows no rate.
- The gate for the gateway's processors, and a new bound on a user who crowds out the others, apply only while more is asked for than before.
- The wait measures the capacity, since a queue stands meanwhile. So a narrow window is that rate times the time allowed. It needs no integrator, and no loosening by the wall clock.

## The model

`hosts_test.go` has three gateways with a processor each, and the slowest shard. Either is the bottleneck. A round's queueing takes in the gateway's waits and 10 ms of noise. Before is 8 seeds, and after 24 to 32.

| | before | after |
| --- | --- | --- |
| 70% load, and a host stalls every second: searches held, of about 13,000 | 1,000 to 4,300 | 0 |
| 85% load, and a gateway, then a shard, runs at half speed for 2 s: refused | 1,000 to 1,300 | 0 |
| 70% load, and the shard is eight times as slow for its first 1.2 s: refused | 1,100 to 1,300 | 0 |
| three times the capacity, with stalls: inside 1 s; inside 80 ms | 0.91 to 1.01; 0.56 to 0.72 | 0.91 to 1.01; 0.58 to 0.68 |
| the same with 100 ms of noise, and no stalls: inside 1 s | 0.31 to 0.51 | 0.91 to 1.02 |
| two of six gateways join late: seeds that fail | 3 of 24 | 0 of 32 |
| four users flood: the others' searches inside 80 ms | 0.85 | 0.95 |

In the second and third rows, "before" ran on a model that also slowed the work that was only queued during the slow time, which is somewhat harsher.
One of the joiners' failures was the test's: it wanted every search inside 80 ms, though one in 6,000 works for longer than that. It now wants none to be late by the lane's doing.

## What failed

| design | result |
| --- | --- |
| The wide window follows the latest round's rate | Answers come in bunches, so a wide window made a high rate, which widened it: queues of 2 s |
| A floor of the full rate times the least recent time | With a queue, that time is the queue's. It fell a tenth a second, and 3 gateways had 0.00 inside 80 ms |
| Double the window every 2 s while answers are late, and cut again | 0.77 to 0.86 on noisy hosts, for the dip after each cut |
| Go wide while answers stay late | A stall cost 2 s of slow answers: 0.33 inside 80 ms |
| Go wide once the rate has halved | One gateway's width halves the others' rates: joins failed 4 of 8 |
| Excuse a delay that cuts don't cure | As the earlier entry found, excuses spread: 10 of 12 |
| No gate while narrow | 0.40 to 0.50 inside 80 ms, where it was 0.58 to 0.67, since reading waits for the processor too |
| Allow 1.5 times the time before the overload | Real processes answered 1.2 of their capacity, and 0.01 to 0.05 inside 80 ms |
| Cut again when the median is late | On real processes the refusals themselves slow the rest, so it cut down to half of the rate. It now goes by the quickest fifth |
| Learn the time before an overload until a surge is seen | A burst's first 300 ms raised it from 40 to 88 ms, and the answers' median was up to 375. It now rises by a quarter a second at most |

**My wrong guess** was that the regulator could be much smaller. Whether a queue has stood is enough to say when to refuse. But it can't size a window, since no gateway can tell noise from the queue that another makes.
Every rule that reacted to that doubt by widening was unstable. What holds is memory: the time before the overload, and the rate at its start. The code is no shorter than before.

A backlog that is served, and no longer refused, also made the [shares' regulator](fair-shares.md) take its times for normal. That now falls quickly when searches take under a third of it.

## Real processes

Four shards, two gateways and the stores share four cores, and the driver has two more. Searches are by words, over HTTP/1.1 with the plain client. **The machine had a load of 50 to 340,** so the speed of those cores swung between runs.

At 600 a second, about two thirds of the capacity, with a node paused for 100 to 400 ms every second, neither version refused a search. The p99 was 694, 1,843 and 572 ms before, and in turn 580, 1,052 and 475 after.
So here only the model shows the refusals and their mend. At full size, the first runs by words at 2,000 and 3,000 a second then had none.

`picket bench --event burst`, in turn: the shares of the measured capacity inside 1 s and inside 80 ms, in percent.

| | |
| --- | --- |
| before | 77, 6. 70, 26. 74, 6. 86, 40. 90, 52. 69, 2. 73, 13. 28, 9 |
| the first version | 54, 0. 67, 5. 66, 1. 81, 11 |
| with cuts by the quickest fifth | 77, 27. 87, 19. 71, 1 |
| and the time before a burst kept apart | 64, 8. 61, 11. 57, 3 |
| and the best rate reset at an overload's start | 65, 19. Another run measured a capacity of 116, and says nothing |

**The noise is larger than the differences, but they lean against the new regulator.** A trace showed one cause. The best rate was still that of the capacity's measurement, and a full gateway read too few requests
to seem pressed. So it decoded each before it refused it, and read still fewer. The last row mends that, and has not been timed on a quiet machine.

## What stands in the way

- **On one machine the two shares exclude each other.** Callers who wait got 765 answers a second at 42 ms, 931 at 69 and 1,036 at 123. Refusals take about a seventh of those cores besides.
- A burst's first second is slow, and an overload of under 1.3 times is found only once it is about 1.6 s behind. Until then searches wait, for 2 s at most.
- A cluster that is really over its capacity for longer, as while cold nodes build tables, still refuses.
- Noise that begins during an overload leaves about 0.55 of the rate until the load falls.
