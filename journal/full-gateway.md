# A burst that fills a gateway's own processors

**Partly outdated:** the gate now applies [only during a surge](patient-admission.md), and eight requests stand ready.

**Problem.** `picket bench --client plain --event burst` got 0.11 of capacity, and didn't recover. With the driver on two cores of its own and the gateway on one, it got 0.13: the driver used 1.1 cores, the index 0.3,
and the gateway all of its one. So the gateway was full, for three reasons.

1. **The queue formed before admission.** A [window](admission-by-queueing.md) of 96 or more is that many goroutines, and reading a request waited behind them. The lane saw too few arrivals to call it an overload.
2. **A refusal cost a quarter of an answer,** 280 µs against 1 ms. It was decoded, parsed, and queued twice first.
3. **Handshakes waited in order.** An HTTP/1.1 client dials for each request that finds no idle connection. Each hello's turn came after its client had gone, so the client never got the connections that would have ended that.

**The limit.** If a refusal costs *r* of an answer, three times the capacity leaves (1 − 3*r*) / (1 − *r*) of it. So 0.9 needs *r* under 0.05. Reading and writing one request with net/http and TLS takes about 65 µs here,
so an answer must cost 1.4 ms or more. At full size [it cost 7](where-the-time-goes.md).

**Rule.** While two goroutines wait for each thread, a caller with four searches a thread at work starts no more. That idles no core, and moves the queue into the lane. A caller that overloads the lane and is pressed has
its requests refused unread while sixteen others stand ready, at about 70 µs by a profile. The newest handshake goes first, and one whose client has gone is not computed.

## Each change

Shares of capacity inside 1 s and inside 80 ms. The model has one processor, on a fake clock. The real gateway has one core and TLS, and an answer of about 1 ms; each is one run, on a machine whose speed swung twofold.

| | model | real, HTTP/1.1 | real, HTTP/2 |
| --- | --- | --- | --- |
| before | | 0.33, 0.01 | |
| the gate and the order of handshakes | 0.68, 0.66 | 0.45, 0.03 | 0.57, 0.02 |
| refusing unread, without the gate | 0.92, 0.00 | | |
| all | 0.90, 0.88 | 0.59, 0.25 | 0.81, 0.03 |

With answers of 2 ms, in turn, over 10 s that include the first:

| | before | after |
| --- | --- | --- |
| HTTP/1.1, inside 1 s | 0.78, 0.65, 0.46 | 0.79, 0.75, 1.00 |
| inside 80 ms | 0.15, 0.09, 0.08 | 0.26, 0.18, 0.45 |
| HTTP/2, one run | 0.40, 0.00 | 0.63, 0.05 |

The bench's burst, whose answers cost the gateway 0.45 ms, went from 0.13 to 0.49, where the limit is about 0.63. It recovered in 250 ms. One run each.

## Stalls

At 70% load a stall of 1.5 s had 790 searches refused on the fake clock, and at 40% one of 2 s had 490. The tests had looked only from 3 s afterwards. There were three causes.

- A wait of a second counted as an overload at once. Now the queue must also be no shorter a second later.
- The few searches that had met the stall raised one gateway's mean time, which passed for work. Its window then let its whole backlog pass the others'.
- On real processes, what a pause held back comes out of sockets and handshakes for a second, so the queue grows. The gate made that visible: 980 refusals, where there had been none. Growth is now excused for twice the stall.

Stalls of up to 2 s now cause no refusal in 24 seeds, nor did a real gateway's pause of 1.5 s at 60% load, in one run. The price is that an overload that begins with a stall is found up to 2 s later.

**Wrong guess:** that the window turned tight after a stall. Forbidding that mended nothing, and broke 4 of 24 overloads that creep up.

## What stands in the way

- **The musts, 0.9 and 0.5, are not met on one core.** The first second goes to finding the overload, and to a thousand or more handshakes. I guessed that the sixteen at work and the sixteen ready were the rest of the delay.
  But with eight of each the shares were 0.72, 0.90 and 0.83, and 0.17, 0.39 and 0.32; and in turn with sixteen, 0.77, 0.96 and 0.78, and 0.25, 0.34 and 0.22.
- Over HTTP/2, a connection's frames pass through several goroutines, and each waits for the processor again. Almost nothing is inside 80 ms.
- Beside a second credential that searches, nothing is refused unread, since a flood's refusals are then delayed on purpose.
- A tight window shrinks by at most three tenths a round. With sixteen shards on one core, answers took 4 s to fall from 450 to 90 ms.
