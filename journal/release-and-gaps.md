# A release names what may be missing, and asks

**The problem.** After a site's loss, `restore` and then `release` served all that had been revoked since the backup. `release` printed one cheerful line.
After a store went back it named the lost time, but only while it lifted the hold. A model's check showed the first with one revocation and one retraction.

| option | why not |
| --- | --- |
| A warning | It is read after the cluster serves |
| A question at the terminal | Recoveries are scripted, and a script needs a flag anyway |
| Refuse unless the last catch-up exited with 0 | Wrong both ways. It exits with 1 for a version that it can't recover, which opens nothing. And a run that names only one store's disks exits with 0, even if an earlier run read only a minority of the other's |
| **Record how far each old history was read, and refuse on any gap** | Chosen |

These were compared on paper. A catch-up now stores, for each history that it meets, whether it had every acknowledged write, or else until when.
There is no gap if the backup's own stores are among those, all are whole, and the last run could read every disk and account for every witness.
The disks of an earlier restore don't count for the original cluster. A store that went back always has a gap.

A refused release changes nothing, so it is also how an operator asks what time to repeat.

**Costs.** Scripts that release after a loss need `--accept-gap`. Nothing tells when the old cluster stopped, so a restore's gap runs until now.
A catch-up by 0.2.0 recorded no extent, and must be run again. The tests that call `release` without a whole catch-up now pass the flag, and assert what they did before.
