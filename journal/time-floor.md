# A floor under the clocks

## The problem

Every node restarted with its clock an hour back. The clocks agreed, so the interval was narrow, and a policy that had expired was served, at a snapshot
whose time was before writes in it. `status` passed.

## What to record

| option | why not |
| --- | --- |
| The leader's time, which every entry has already | One replica that is a year ahead leads for a moment, and every query is refused until an operator acts. Today such a replica is outvoted |
| The upper end of a fence's interval | A clock that is 400 ms ahead would raise it, and use up most of the allowance for the next query |
| A write each second, only to carry the time | An idle cluster's history would grow for ever, to see steps of under a minute that have no write before them |
| The gateway's own memory | It is lost in the restart that brings the wrong clock |
| **The lower end of the gateway's latest interval, on every write** | Chosen. It is no later than any clock in two majorities, and costs ten bytes |

The floor joins the interval as one more clock that it must reach. A step back of under 500 ms is thus absorbed, with the snapshot at the floor, and a larger one is
refused by the rule that was there. Writes go on, since a revocation must.

A gateway extrapolates from its last fence. After `picket reset-clock`, that would record the old future again with the next write. So the
time is capped by the gateway's own clock, and is dropped when a fence finds that the clocks disagree.

## What is left

An idle cluster records the time once a staging epoch, so a step back of under a minute may go unseen there.

A restored cluster had no floor at first, and on machines an hour behind it served a policy that had expired before the backup. A restore now records the time of
its backup. That is by the clock of the machine that took it, which no majority vouches for. The stores' own floor would be better evidence, but no earlier backup has it,
and a clock that was ahead costs only `picket reset-clock`.

A gateway and one replica of each store, all a day ahead and taking writes, raised no floor.
