# `shard retire` hung on a standby

- **Found by** a model, which listed it with a script.
- **It showed** as a command that began to move partitions, and neither finished nor refused.
- **Cause.** A move waits for the gateways, which are not ready during a hold. `shard add`, `shard balance` and `reshape` did the same, on any held cluster.
- **Fix.** All four refuse before they change anything.
- **Test.** `TestAStandbyKeepsRestoringAndServesNothingUntilItIsReleased`.
