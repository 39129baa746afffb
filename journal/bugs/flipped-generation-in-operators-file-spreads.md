# Damage to the unsigned fields of cluster.json entered the membership

- **Found by** a model that mended a related bug, and listed this as what was left.
- **Cause.** A merge prefers the higher generation, and undoes nothing. The file had no checksum, since people edit it.
- **Fix.** Its checksum covers only what a merge passes on, so addresses and settings can still be edited. `init` and `upgrade finalize` add it, and bundles inherit it. Release 0.3.0 refuses the field.
- **Test.** `TestNoFlippedBitInAnOperatorsFileChangesTheMembership`.
