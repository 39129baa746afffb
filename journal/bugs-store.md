# Bugs in the stores

| found by | bug | test |
| --- | --- | --- |
| `picket chaos`, seed 2 | A rejected command left no receipt, so a repeat that had been held up could take effect after its writer was told no. I had thought of this while designing and judged it too rare to matter; chaos hit it in its first short run. The simulation had missed it because its model didn't check rejections. It does now. | `state.TestARejectedRequestStaysRejected`, `sim.checkRejection` |
| reading the version store's machine | The client retried every `unavailable`, also a machine's `EPOCH_CLOSED`, which only new staging can cure: a 10 s stall. | `TestAnUnavailableRejectionIsNotRetried` |
| the overload test, under `-race` | After any earlier failure the client met overload by sending the command again every 20 ms, even if that failure was only a slow search for the leader. It now returns at once, and says "may have happened" only if it really sent twice. The test had its own fault: it assumed that 16 MiB arrive in 200 ms. It now sends ten writes and awaits exactly three refusals. | `TestBulkIsShedWhileSmallWritesGetIn` |
- **A clean stop could leave its ticket with a replica that had just stopped.** Peers were ordered by the tick in which they were
  last heard, so within one tick a dead peer tied with a live one and could win. The next life then waited for it: safe, but not
  available. The leader now wins a tie. `TestCleanStopNeedsNoWordFromAVoterThatIsDown` failed once in CI, and is unchanged.
  The cause is from reading the code: 96 further runs passed without a fix. Ordering peers by their latest message
  came first, and broke `TestATicketNeedsAllItsHolders`, which pins the order; the test stayed and that fix went.
