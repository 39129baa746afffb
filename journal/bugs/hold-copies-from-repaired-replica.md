# A hold lost a retracted chunk that two replicas still had

**Found by** a model's reading of the code, and then shown on separate processes.

**How it showed.** A chunk of each of 30 documents was retracted, and one of three replicas lost its disk and was repaired. Five holds then said `partly_erased`, and kept no such chunk. Without the repair none did.

**Cause.** A repair copies no retracted chunk, and a hold took the first copy that answered.

**Fix.** If that copy has erased chunks, a hold asks for one with fewer, for a second at most, so that a silent node doesn't stop it. Text that only a node slower than that has is still reported as erased.

**Test.** `TestTheFullestCopyIsFoundWhicheverReplicaHasIt`. The same run on separate processes kept all 30.
