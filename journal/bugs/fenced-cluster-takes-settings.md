# A fenced cluster takes an operator's settings

**Open.** Found by an independent check of upgrades and restores, run by a model.

**How it shows.** `settings` and `rotate admin-key` exit with 0 on a cluster that has handed over. The manual says that it refuses writes.

**Cause.** A closed store refuses only clients' writes, since a restore and a release have to write to it.

**Not tried.** A fix has to tell a fenced cluster from one that is being restored, where `release` can wait for `rotate admin-key`. An operator may also want to end a leaked key on a fenced cluster.

**Script.** `faults/fence/fenced-cluster-takes-settings.py`.
