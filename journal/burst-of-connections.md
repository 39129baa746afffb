# A burst that hides in the client

**Problem.** [At full size](where-the-time-goes.md), a burst from a plain HTTP/1.1 client got 21% and 28% of capacity inside 1 s, at a median of 1.8 s, and the drivers ran out of sockets.
One gateway on one core, with `init --tls`, did the same in four of nine runs, once the client had only the connections that half of the capacity needs.

**Cause.** Such a client has one request on a connection. The rest wait at its own end, in order, and it dials for each. So the gateway saw only as many as it freed connections for, plus the handshakes that it finished.
That is what callers who each wait for their answer look like, and [patient admission](patient-admission.md) rightly refuses none of those. With no surge seen, the gate stayed open. Handshakes waited in a run queue of hundreds, and so revealed the burst slowly.
Measuring the capacity leaves the bench's client some hundreds of connections, which at one gateway hid this, and at six are few.

**Rule.** While 16 reads are open, new connections, less those that close, count as what is asked for, and those beyond the requests count as queued. A caller that dials is refused without the usual 100 ms, since only free connections end its dialling.
Anybody can connect, so connections make no overload unless a request has also waited 50 ms in the lane. Without that, a scanner caused refusals at 70% load.

## Each change

`dials_test.go` has such a client, and gateways that are the bottleneck. These are shares of capacity over 10 s, from four seeds.

| | inside 1 s | inside 80 ms | connections |
| --- | --- | --- | --- |
| all | 0.92 to 0.94 | 0.65 to 0.67 | 3,100 to 3,600 |
| connections aren't counted at all | 0.13 | 0.01 | 48,600 |
| they count as asked for, but not as queued | 0.65 to 0.81 | 0.39 to 0.51 | 12,000 to 19,900 |
| refusals are delayed as before | 0.91 to 0.92 | 0.57 to 0.60 | 7,300 to 8,300 |
| the gate's floor has no fixed bound | no change | | |
| a request that is screened starts no queued one | no change | | |

The last two rest on argument. In a real trace, the time "without queueing" took in the gateway's own run queue. The window then allowed 3.4 s, the gate's floor followed, and 511 searches were at work.
And once most arrivals are screened, only an answer's end starts another search, which is when the processors are busiest.

## Real processes

Eight shards, typed searches, and a gateway with one core and three threads. The driver closed its idle connections after measuring the capacity. **The machine's load was 120 to 260,** a bare loop's speed swung by 1.8 times,
and the measured capacity was 247 to 641. In turn, in percent of it: inside 1 s, and inside 80 ms.

| | before | after |
| --- | --- | --- |
| with churn, before bunches of connections were remembered | 5, 0. 44, 7. 57, 22 | 45, 15. 32, 10. 50, 14 |
| with churn | 44, 17. 65, 34. 9, 0 | 73, 33. 41, 12. 93, 51 |
| without | 29, 11. 17, 2. 8, 0 | 58, 30. 37, 14. 37, 15 |
| all nine: connections | 1,700 to over 10,000 | 780 to 1,900 |
| the answers' p99 | 1.0 to 5.0 s | 0.5 to 1.2 s |
| never back to the healthy p99 | 4 runs | none |

## Connections that close

At first every new connection counted. A stall gives the 50 ms of waiting, and probes then made it an overload. A client that keeps no connection never let the estimate of its queue end, so each probe added to it for good.
The model refused 94 to 1,289 searches at 70% load, where it had refused none. Only a pool that lacks connections makes their number grow, so closed ones are now subtracted.

Two real gateways of one core had a capacity of about 800, on a machine with a load of 70 to 160. Each got 1,000 probes a second, and one stalled for 0.4, 0.4 and 0.9 s. These are refusals in 13 s.

| searches a second | no connections count | all count | their growth counts |
| --- | --- | --- | --- |
| 560 | 0 | 264, 125 | 0, 0 |
| 700 | | 2,188, 2,026 | 785, 0 |

None refused any for stalls alone, for a client without keep-alive beside 20 probes a second, or when the other gateway stopped.

In a burst, 66, 75 and 92% of the capacity were inside 1 s when all counted, and 58, 76, 82 and 97% when their growth did. Without the two changes to the gate it was 52, 58 and 66%, so those stay.
Four more runs measured a capacity over 1,000, and so offered over 3,000 a second. They got 10 and 42% with those changes, and 3 and 8% without. Whether the driver's two cores caused that was not found out.

## Wrong guesses

- That the handshakes' cost was the cause. They took 11% of the gateway in a run that recovered, and already had a bounded share. A model in which they didn't wait for the run queue met the targets without any change.
- That a slow audit trail makes the narrow window give up rate for nothing. Allowing for it changed the model's 0.94 to 0.95, so it was left out.

## What stands in the way

**The collapse is gone, but on one core the musts were met in one run of nine.** In a profile, reading and writing HTTP took 15% of the gateway, mostly for refusals. The rest is that an answer costs about 2.9 ms with twelve at work, and 2.1 ms with 128,
where the capacity is measured and few are inside 80 ms. This gateway is 80 to 100% busy at half of its capacity. One of full size is 75% busy at 70%, so it should lose less.

A burst is still found only after 0.5 to 1 s, and a client dials for all that it sends until then.
