# Leaving a group that has many walls

**Problem.** In [the first run at full size](new-engines-at-full-size.md), not one grant or revocation was acknowledged in 25 s, and a folder's move took 34 s.
A replica of the permission store spent 63% of its time in `guardShed`.

Promise 8 says that a late copy of a write undoes no later restriction. Ending a membership lifts the group's walls for that member, so it must be refused if one of those walls
was made or confirmed since the write was sent. 0.2.0 found that out by reading every wall against the group, with its pin, for its key and its feeds. The benchmark has twenty such groups, of
about 25,000 walls each at full size. 0.2.0 never ran at that size, and at the 6M chunks that we timed, a leaver cost a twenty-fifth as much.

| option | why not |
| --- | --- |
| Put each wall's feeds in the index of walls, and only scan that | The scan was under 2% of the cost, so this gains fiftyfold. But it still grows with the corpus, and ten times the data would undo it |
| Take a leaver to weaken every feed | Then any leaver refuses every load that is under way, and a load with `based_on` isn't retried |
| Count each feed's walls for each group | A count that drifts down admits a late write, and several paths write facts |
| Note the summary's revision, and read the walls for any older basis | Exact, but a command that asks for its revision can't use its rehearsal, which would itself read every wall |
| **One key for the group, and a list of feeds that only grows** | Built |

**A wrong guess.** I first had only the first leaver of a large group write the summary, at the old price. At full size that never happened. One request had leavers of all twenty groups,
and its rehearsal took 13 s, by when its caller had given up. So it was never logged, and each repeat began again, for five minutes. A summary now begins with the group's first wall.

Walls that 0.2.0 stored are still summed up by the first leaver, so there is no migration, and such a request is as slow as it was until smaller ones have passed.
That leaver closes the group's key too, since closings from before protocol 6 don't have it.

**What it costs.** A leaver is now also late for a wall that was made and removed since it was sent, or for a load by a feed that no longer has a wall there. Against a twin that reads every wall,
that refused 2 of 1,793 safe writes, and admitted none of 207 late ones. A client repeats such a write by itself. Each of the three parts, taken out, fails a test.

**Still linear.** A feed, or a key without `lift`, that ends such a membership leaves the member a wall of its own for each of the group's. That is what [keeping walls](../docs/reference/permissions.md) means. Only a request with several such leavers is refused for its size.
