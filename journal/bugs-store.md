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
  came first, and broke `TestAProofNeedsAllItsHolders`, which pins the order; the test stayed and that fix went.
- **The same, reproduced and fixed in general.** The test logged the holders, and ran in a loop beside copies of itself.
  On real files, eight copies on two cores: 480 passes before the tie-break (c5a8b1d's parent) and 480 after it. Syncs there
  usually push the steps into different ticks. On a filesystem in memory, 24 copies on one core: 1 failure in 960 before, none after.
  The failure's log confirmed the guess. Replica 0 left its ticket with 2, so 1 never heard that it was gone; 1 then had
  both last heard in tick 8, and took the first.
  Ordering by the latest message would only narrow the window, since a peer can die right after having the last word. So now the ticket
  is offered to every peer, and the holders are those that confirm it. Everyone also learns of the stop, and a
  peer that is stopping too doesn't confirm. The price: a confirmation that takes over a second means no ticket, where
  one used to be saved on trust. `TestAProofIsNotLeftWithAPeerThatHasJustGone` fails on e76c281.
