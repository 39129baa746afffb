# Each load in a recovery stalled for half a minute

**Found by** a model, with a script on release 0.4.0.

**How it showed.** An import of one line into a cluster on hold took 30 s.

**Cause.** Its wait for the index was refused as `unavailable`, which the client repeats for 30 s before the importer sees the reason.

**Fix.** `AwaitIndex` refuses a hold as `failed_precondition`, as listings do: only an operator can end it.

**Test.** `TestAClusterOnHoldRefusesTheWaitForItsIndexForGood`, in `e2e`.
