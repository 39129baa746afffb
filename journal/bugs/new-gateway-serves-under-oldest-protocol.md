# A gateway with an empty disk asked for `upgrade finalize`

**Found** by an independent check of the core, run by a model, with a recorder. A patch was refused with a code that no client repeats.

**Cause.** Until both stores have told it, a node uses its binary's oldest protocol. `Require` took that for the cluster's.

**Fix.** While no protocol is known, the refusal is `unavailable`, and says why. Holding back the whole gateway was rejected, since it must take revocations while the version store is down.

**Test.** `TestAFeatureIsRefusedForGoodOnlyUnderAKnownProtocol`, seen to fail, and the finder's script.
