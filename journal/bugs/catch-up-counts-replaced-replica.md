# catch-up-counts-replaced-replica

**Found by** the check of recovery, which a model ran.

**How it showed.** A replaced disk made up a majority, and a revocation was lost with exit 0.

**Cause.** Replicas were counted by number.

**Fix.** A disk doesn't count if any survivor's roster has a later incarnation of its replica. Comparing only their numbers was tried first, and missed the replacements that start with the same number and a higher nonce. See [catching up late](../catching-up-late.md).

**Test.** `TestAReplacedDiskMakesNoMajority`.

**Cost.** None.
