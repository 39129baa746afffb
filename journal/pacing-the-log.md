# Pacing the log

## The problem

A write is acknowledged once a majority has applied it. With two of five replicas dead, that majority includes the slowest survivor. At full size one was 6% too slow, and callers' repeats
turned that into a log that grew without bound ([the bug](bugs/slow-survivor-stops-all-revocations.md)). Whatever is in the log is in order for good, so neither priority nor refusal can help once a write is there.

## The design

The leader is the one place that sees all writes, so the queue is there, and the gateway's queue of small writes is gone.

- **Pace.** Each message between replicas says how far its sender has applied. The log may be ahead of the leader and a majority by the cost that they applied in the last *lead*: 40 ms and three commit times.
- **Order.** Self-clocked fair queueing over flows, one for each author and kind. A restriction is charged a 32nd.
- **Refusal.** After 7 s, and then after 1 s until the flow is empty. So a burst is served, and a standing queue is short.
- **Repeats.** They wait for the first copy, and then arrive again. So they get just what the log would have given them, a second try after a stale basis included.

The new fields only time and order writes, and release 0.4.0 ignores them, so they have no protocol gate. A follower that doesn't report counts by what it has stored.

## What was tried

| option | result |
| --- | --- |
| Cheaper applying and a lane for grants at the gateway, with no pacing | The collapse stays: 90 of 340 writes a second, and 12 s for a revocation |
| A window of half a second's entries, and at least 128 | 347 of 340, and 1 s. But by reading, 128 dear writes are many seconds, a slow leader isn't seen, and bulk writes aren't paced |
| A fixed lead | Not built. Wherever a commit takes longer than the lead, as on a slow disk, the window could never grow |
| Strict priority for restrictions | Not built. A flood of them would stop the gateways' own writes, such as announcements |
| A bound on cost at the gateway too | It is a first-come queue in front of the fair one, so a key's single revocation waits behind its large ones |
| Progress dated when it is reported | Wrong. A job's whole progress looked like one moment's, so the window grew with each job, until a revocation took over a second in the simulation. It is now spread over the time since the last report |
| Refusing at once past 4,096 waiting | It refused bursts that the store could serve in time. That number now only shortens the wait |

Followers report of their own accord only while the leader asks, which it does when it has no room. A healthy store sends no more messages than before.

## What it doesn't mend

A replica that fell far behind while the others made the majority must still catch up when they die. Writes are refused as overload meanwhile. Pacing by every live replica would prevent that, but one slow machine would then slow the store.
