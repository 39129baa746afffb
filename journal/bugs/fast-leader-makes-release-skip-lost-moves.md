# A wrong leader's clock makes a release skip lost moves

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** If the permission store goes back, and a leader's clock was over a minute wrong, `release` repeats no lost move, so a renamed document is served without its wall.

**Cause.** `stepsSince` passes over changes from more than a minute before the gap, since their stamps may be of an earlier loss. Both times are single leaders'.

**Not tried.** The stamp's history could tell one loss from another without a clock: the lost one is the last before the present one.

**Script.** `faults/cluster/fast-leader-makes-release-skip-lost-moves.py`.
