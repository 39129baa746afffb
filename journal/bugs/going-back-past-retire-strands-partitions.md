# Going back past a retirement stranded the shard's partitions

An independent check found it, with the script of this name. A model ran that check.

**How it showed.** Half of the documents were never searched again, `status` passed, and every shard command refused.

**Cause.** The placement named a shard that `cluster.json` had retired, which the commands took for an old copy of the file.

**Fix.** `release` gives a retired shard's partitions to the others, also without a hold. `status` fails until then.

**Test.** `TestGoingBackPastARetirementStrandsNoPartition`.

**Cost.** Searches are partial until the partitions have loaded.
