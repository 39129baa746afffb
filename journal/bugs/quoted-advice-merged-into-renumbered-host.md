# quoted-advice-merged-into-renumbered-host

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. Closed advice that a feed merges into a renumbered document from its reused old id is served if five other documents quote it.
- **Cause.** A sentence that five documents have counts as stock.
- **Open.** It is what [that work](quoted-advice-of-split-file-counts-as-stock.md) left.
