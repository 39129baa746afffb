# A fenced cluster took an operator's settings

**Found by** an independent check of upgrades and restores, run by a model.

**How it showed.** `settings` and `rotate admin-key` exited with 0 on a cluster that had handed over. And `export` took 30 s to refuse there.

**Cause.** A closed store refuses only clients' writes, since a restore and a release have to write to it. The listings' refusal was `unavailable`, which clients repeat.

**Fix.** The commands that change what the stores hold first ask whether the gate's value is a fence's, which a restore's is not. That includes `rotate secret`. The listings' refusal is `failed_precondition`.

**Left as it was, on purpose.** `rotate admin-key` works again after `archive stop`: a release can demand it, and a leaked key should end before the cluster serves.
`--repair-after`, `--staging-epoch` and `--log-keep` are only in `cluster.json`, and asking a store first would keep them from being saved during an outage.

**Not built.** Having the client repeat no `HELD`. A gateway that has yet to read its archive gives that reason too, and it passes.

**Test.** `TestAFencedClusterTakesNoChangeFromAnOperator`, seen to fail, and the finder's script.
