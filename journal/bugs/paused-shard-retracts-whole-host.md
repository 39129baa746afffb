# paused-shard-retracts-whole-host

Found by an independent check of purges and moved clauses, which a model ran.

**How it showed.** An old id was retracted while its host's shard was paused, and all of the host was retracted.

**Cause.** A host that couldn't be read was retracted whole.

**Fix.** The retraction is refused as `unavailable`, and names the host.

**Test.** `TestAnActOnAFileReachesItsTextAndNoOther`.

**Cost.** Such a retraction waits for the shard, unless the host is in `spare` or is retracted with it.
