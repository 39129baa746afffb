# quoted-advice-merged-into-renumbered-host

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. Closed advice that a feed merges into a renumbered document from its reused old id is served if five other documents quote it.
- **Cause.** A sentence that five documents have counts as stock.
- **Ended** when [feeds began to declare their moves](../feeds-declare-moves.md), which names the test that has taken its script's place.
