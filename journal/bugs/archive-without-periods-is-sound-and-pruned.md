Outdated by [the archive acts on nothing that is missing](../archive-and-absence.md).

# An archive without its periods passes for sound

**Open.** Found by an independent check of the operator's tools, run by a model.

**How it shows.** `archive verify` passes an archive that has lost the record of its periods. `archive start` after a recovery then takes the default `--keep`, which it prints.

**Cause.** `VerifyArchive` never reads that record, and its absence is taken for an archive of 0.3.0.

**Not tried.** An entry's format could say that the record must be there.

**Script.** `faults/catch-up/archive-without-periods-is-sound-and-pruned.py`.
