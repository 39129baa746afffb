# `status` ignored a removed gateway's trail

- **Found by** an independent check of the fixes to the readers and the operator's tools, which a model ran.
- **It showed** as `status` passing while that trail had one copy, which the next disk's loss destroyed.
- **Cause.** A gateway reported only on its own trail.
- **Fix.** Its report covers retired gateways' trails, and lapses when the set of nodes changes.
- **Test.** `TestACountOfCopiesLapsesWhenANodeLeaves`. `TestStatusWaitsForARemovedGatewaysTrail` has the whole case, and keeps the second copy from being made.
- **Cost.** `status` fails for a moment after a node is added or removed.
