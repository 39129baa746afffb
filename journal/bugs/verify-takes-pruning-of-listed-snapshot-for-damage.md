Outdated by [the archive acts on nothing that is missing](../archive-and-absence.md).

# Verify takes the pruning of a listed snapshot for damage

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** `archive verify` reports a missing snapshot if the gateways prune between its listing of the snapshots and its reading of them. A rerun passes.

**Cause.** The listing counts a snapshot that is gone as damage, before the check that allows for pruning.

**Not tried.** It could list them again.

**Script.** `faults/catch-up/verify-takes-pruning-of-listed-snapshot-for-damage.py`.
