# Bugs in the stores

| found by | bug | test |
| --- | --- | --- |
| `picket chaos`, seed 2 | A rejected command left no receipt, so a repeat that had been held up could take effect after its writer was told no. I had thought of this while designing and judged it too rare to matter; chaos hit it in its first short run. The simulation had missed it because its model didn't check rejections. It does now. | `state.TestARejectedRequestStaysRejected`, `sim.checkRejection` |
| reading the version store's machine | The client retried every `unavailable`, also a machine's `EPOCH_CLOSED`, which only new staging can cure: a 10 s stall. | `TestAnUnavailableRejectionIsNotRetried` |
