# Bugs found by the final check

## By `e2e/record`

| found by | bug | test |
| --- | --- | --- |
| seeds 2, 3 and 4 for three minutes, once each, at 284fc14 | `audit verify` reported an `edit`, "the version store has no anchor of it", against an honest gateway. It reads the anchors once, and can then spend many seconds on a gateway that is paused. A chain that began after that reading, and wasn't the open one at the listing, looked forged. `WhoSaw` had the same race, with a far smaller window. Both now ask the store again once they have seen such a chain's first entry. | `trail.TestAChainYoungerThanTheAnchorsIsNoFlaw` |
| seed 3, at 9222199 | The test's own: it sent SIGTERM 9 ms after starting a node, before `main` could set a handler, and required exit code 0. It now waits for the node's port first, and still requires 0. | |

The same seeds then passed. I expected resharding under bad disks to break first; 350 moves lost nothing.

A `shard add` that was killed and run again at once failed one time with "another command has changed the placement",
presumably because the killed command's write landed late. The next try succeeded, and I left it.

## Reading the start-up rule

I looked for a counterexample to each of the three departures in [store.md](store.md), by reasoning only, and found none.

- **The challenge.** Of five replicas, one that a rejoin didn't hear may still believe in the dead life, and count its
  vote. It can't win: it needs one of the three that committed the barrier, and its log is behind theirs.
- **Two ticket holders.** Any three of the four others include a holder. Believing a new life voids the ticket, and a
  holder that restarts can't get it back, since the dead life can't echo its new challenge.
- **Lowered floors.** A peer that helped to commit an entry has it in every later answer unless it loses its disk too,
  and then no copy need be left. The rejoin's floor is never lowered.
- **A grant made before a put was missing from a search that waited for the put.** `TestAPI` failed in CI once index nodes were
  fed every 40 ms instead of 10: the version's feed could now overtake the grant's. `wait_for_index` promised only the token's
  own store, but nobody expects that order to fail. It now also waits up to half a second for the fence of both stores. The test
  is unchanged, and is the regression test.
