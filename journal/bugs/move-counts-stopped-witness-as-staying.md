# `move` counted on a witness that was stopped with the old side

- **Found by** an independent check of `move`'s question, which a model ran.
- **It showed** when all of a stopped host's nodes but one voter were moved, unasked. The host woke cut off, and served a revoked file.
- **Cause.** Every unmoved witness counted as holding the old side back, though only one that knows of the moves does.
- **Fix.** A witness counts if it answers `move`, which tells it the revocations, or if its data is on this machine, where this `cluster.json` says,
  so that it reads them as it starts. The second keeps a stopped cluster on one machine from being asked. While most of each store is unmoved, no witness is needed.
  **It leaves** a witness that answers and is cut off before the announcement a moment later, and one that is started from another copy of the directory on the same machine while its data is in both.
- **Test.** `TestASilentWitnessHoldsNoOldSideBack`.
- **Cost.** Such a move takes up to 2 s longer.
