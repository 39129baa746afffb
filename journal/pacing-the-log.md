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

## Figures

On six cores of a busy machine: five replicas, two killed, and a follower that shares a core with 15 busy loops. Four gateways; 1,024 callers at most, half of whose writes are removals. The same key revokes five times a second.
*Alone* is what 64 patient callers got from that replica, before and after the run. It varies with compactions and with the machine's other work.

| offered, and callers' patience | acknowledged a second | applied | alone | a revocation's p99 |
| --- | --: | --: | --: | --: |
| 0.4.0: 120%, 1 s | 144 | 982 entries, mostly repeats | 309; 484 | 8.4 s, and growing |
| 120%, 1 s | 474 | 476 | 574; 551 | 0.96 s |
| 120%, 1 s | 452 | 461 | 738; 636 | 0.89 s |
| 106%, 2.5 s | 412 | 418 | 557; 424 | 0.65 s |
| 200% in writes of 1,000 grants, 2.5 s | 7 | 12, with the revocations | 8; 7 | 0.27 s |

So nearly all that the replica applies is acknowledged, but that is 61 to 97% of what it does alone. In a profile of an earlier run, which had 63%, it spent 72% of its time applying, and much of the rest on polls.
Since then a write that waits asks who leads a fifth as often, and sends no polls ahead. What each of those gained was lost in the noise.

Earlier runs of a flood of removals, of retractions, of requests of 500 removals, and with the leader slow had p99s of 0.7, 1.2, 1.5 and 1.5 s.
Bulk writes whose callers repeated after 1 s gave 5.7 and 6.3 s. The driver was stalling on its own encoding then, and that case wasn't run again.

**Cost.** A healthy store's loads, lone writes and bursts took what they did in 0.4.0, within noise. With the other store down, a burst of 800 takes 1.1 s where it took 0.4, since the window grows only with each batch of unstamped writes.

**Applying.** One replica on one core, with 1.2M relationships and single changes, took 1,940 to 2,750 writes a second, and 0.4.0 took 1,330 to 2,150. No command's evaluation was changed, and the runs overlap, so the gain is not proved. The profile is flat:
the state machine has 46%, of which reading single keys is 18, and compactions, the network and the collector have 6 to 9% each. A full-size store was not measured.

## What it doesn't mend

A replica that fell far behind while the others made the majority must still catch up when they die. Writes are refused as overload meanwhile. Pacing by every live replica would prevent that, but one slow machine would then slow the store.

The regulator of searches still steers puts, which do compete with searches for the index.
