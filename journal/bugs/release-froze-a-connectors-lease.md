# A release froze a connector's lease

A model found it, in a check of release 0.4.0.

**How it showed.** After a hand-over the share served nobody once its `--max-lag` had passed, and `status` called it fresh.

**Cause.** The list set the old cluster's last lease as a person's end, which no connector may postpone. It also merged the connector's note as if it were a feed's.

**Fix.** A connector's rows are repeated as that connector's. A lease that it has renewed here stays, and its note goes with the lease that is in force.

**Test.** `TestACatchUpLeavesALeaseToItsConnector`, `TestACatchUpLeavesAMembershipToItsConnector`.
