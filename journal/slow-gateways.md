# A slow gateway steps aside, and a starved leader hands over

**Problem.** A gateway whose syncs took a second passed `/readyz` and `status` for good, so a balancer gave it a third of all searches. So did one with a slow link
or a starved host. A store's leader handed over for a slow disk, but not for want of processor time.

**Rule.** As in [grey failures](grey-failures.md), a node yields only to a peer that has been seen to do better, for several rounds. A gateway's *delay* is one number:
its trail's wait, two round trips to the index, three times the lateness of its timers, and 120 ms times the share that the hypervisor steals. It steps aside at 30 ms and
three times a ready peer's, if the peers that are that much quicker could carry everybody's load at 70% of their cores. The weights are estimates, and were not fitted.

| option (argued, not measured) | why not |
| --- | --- |
| Compare the times of searches | They depend on who asks, and a gateway that has stepped aside has none |
| A verdict for each cause | Two gateways with different faults would yield to each other. One number has no cycles |
| Room in all the other gateways | Several slow ones would count on each other, and leave together |
| Sync a probe all the time | An idle cluster would write for ever. It probes only while it, or a peer that asks, seems slow |
| Return as soon as the delay has gone | A narrow link is quick once it is idle. Each relapse doubles the rest: on a fake clock such a gateway serves in under 7% of the rounds |

A gateway that is far busier than a peer doesn't yield to it, or one that gets all the calls of a client with one address would be reported as faulty.

**Measured** on shared cores. With syncs of 1 s, two runs: the probe failed, `status` named the gateway, and a search at a peer took 3 ms. The peer's trail has two keepers and waits
for the first, so that needed no change. `picket bench --client plain --event slow-gateway --gateways 3`, one run: the balancer, which needs two failed probes, took the gateway out
after about 5.6 s and back 4.6 s after the end. Shards made 2.6 searches for each answer, as before, and none failed.

A store's replica adds twice its lateness to its time for a sync, and the comparison of disks does the rest.

**At full size five of six idle gateways stepped aside.** The share was of the time that a host wanted, and an idle one wants about a core, of which 30 to 70% went in waking it. It is now a share of all the host's time.
One gateway still left now and then, at 48%, which is as meant. But `picket status` then exited with 1, which stopped a rolling restart's loop and `picket bench` for as long as that host was starved.
It now only warns, of that and of a store's starved host: such a gateway's answers are whole, and it returns when another stops. A gateway that lacks a shard still fails it, since stopping its peer
would make answers partial, and so does a store's slow disk, which may be about to fail.

**At full size a starved gateway came back too soon,** and answered in seconds. Reading the rule shows two ways. Little is stolen from an idle host, so it looked sound. And five gateways at 3,000 a second are over 85% busy,
the more so since its own idle work was counted as their load, so it was recalled whatever its state. Now it spins on all of its cores for a second first, and returns only if its part of the load is at most 85% of what it got.
A failed trial is repeated after ten seconds. Only peers that are 95% busy, or silent for two rounds, recall it untried. Trying it with real searches would cost those their time.
In one run on real processes, a cgroup held one of two gateways to 0.2 cores at 400 searches a second. It left after 3 s, stayed out for the other 25 s, and returned 9.5 s after the limit was lifted.
Starved again, it was ready about 2 s after its peer was killed. A hypervisor's theft was not tried.

**Not covered.** Slow links are tested only on a fake clock. If only one node lies outside a gateway's zone, it is the one keeper that counts, and its slowness is the gateway's too.

**No false alarm was found** in one run each: fifteen gateways on five cores beside forty spinning processes and three that sync, for 45 s; and gateways whose syncs all take 15, 40 or 100 ms, with callers at only one.
The second has little margin by design, since a response waits for about two syncs and an idle peer's probe for one.
