# The chaos checker

## The problem

An hour of calls has to be checked against seven promises, in about a minute and in bounded memory, by code that shares
no logic with the system. The checker was written from the promises and the API alone, before any of `access`, `fence`
or `mirror` was read.

## Choices

**Replay by revision, not a search for an order.** A linearizability checker has to find the order of writes, which is
hopeless with a hundred in flight. Tokens give the order away, so the checker replays it and then tests that the order
agrees with real time. A store that lies about revisions is caught by that test: the planted `no-startup-rule` shows up
as a revision given out twice. The price is that every outcome must be known, so a write is retried until it is, and a
run in which one never is fails.

**Marks make it a stream.** The recorder notes, once a second, the start of the oldest call that is still open. A write
acknowledged before a mark has all of its predecessors in the record, and can be replayed. A query is judged once a
replayed write of each store was sent after it ended, because only then is every snapshot that it could have had known.
The same code runs live and on a file, so an hour-long run reports a violation within seconds.

**One rule, over spans.** `not_found` has no snapshot, and a short answer may be late. Both need "was this visible
throughout these revisions?". Evaluating every revision is exact and far too slow, so the model's one visibility rule
takes a span and demands that one and the same grant held all along. At a single revision that is the visibility rule.
Over a span it forgives a little (a user handed from one grant to another), and never accuses wrongly.

**Half of the corpus never changes.** Under Zipf writes over everything, hardly a document stays put for 30 seconds, so
lateness would excuse any short answer. That was worked out on paper, not tried.

**Permissions are read back through `changed`.** Removing every relationship that the run ever named tells whether each
existed, with no call beyond the core API.

**Recall is sampled.** The exact search is most of the checker's time: 15 of 21 CPU seconds on a three-minute record. My
first version sampled one search in 16 from the start, and a 20-second run then had 20 observations of contractors, where
two near-ties would have failed it. Now the first minute is measured whole, and the rest one in 32. An 11-minute record
(186,000 answers, 76 MB) was checked in 15.5 s and 54 CPU seconds on a busy 32-core machine, at eb5fcdd; the process that
made it, with its live checker, held 238 MB.

**Missing metadata needs a cause.** Release 0.1.2's checker never excused it, but metadata may quote retracted text, and is now withheld when
it can't be compared with that. The first rule excused it for two minutes after any retraction. Now the call must also have taken two seconds, or
have met the loss of most of a shard's voters, or any fault within two seconds of the retraction. A fault counts for ten seconds after it is undone.
Demanding the two seconds alone was tried: in one run, 14 reads took 30 to 300 ms, all while a shard's voters were paused or dead.
With `--faults none` the record has no faults, so the two minutes stand.

## What it found

The first cluster that ran passed a whole deck of faults. I had expected days of bugs, and trusted the pass only once the
five planted bugs in reach were caught, each within 30 seconds.

One real bug: a refused write left no receipt under its request id (`bugs-store.md`; fixed in d2f2282). It first showed as
one repeat in 312 that got another error code. That looked harmless, so I made the load repeat every refused write a
second later, and the next 30-second run had a put that was refused and then applied.

A binary built with `-race` ran 200 seconds and 47 faults with no report.

## Faults that proved less than they seemed to

- A bad disk on one index replica was hidden by its two healthy peers, which could answer every search. `lone-replica`
  kills them.
- Damage was first done only after `kill -9`. After a clean stop there is a ticket that skips the start-up rule, and under
  a running node nothing is read afresh. Both were added; 93 damaged files in one run broke nothing.
- No reader ever fell behind the stores' history, which is kept for 90 days. Keeping 10 seconds, and even 2, was not enough:
  in two runs no gateway had to load afresh, since replicas also hold their last 20,000 changes in memory. `left-behind`
  restarts the store too, and the logs then showed both gateways and index nodes loading afresh.
