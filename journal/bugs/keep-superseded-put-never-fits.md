# keep-superseded-put-never-fits

**Found by** the stress run, which a model ran.

**How it showed.** With `--keep-superseded`, a small put that replaced 300 MB of text was `unavailable` at every repeat, and took 1 GiB.

**Cause.** All old versions were read into memory, uncharged, and sent to their shard in one frame. A hold that followed many files did the same.

**Fix.** One `copier` reads stored versions for puts and holds, and charges them to the request. Whatever passes 64 MiB is committed ahead of the write, which then only dates those copies; the store sends it back if one has been dropped. A repeat goes on where the last try ended. `Stage` also sends a shard 64 MiB at a time. Staging in slices under the one command was rejected, since a large put would outlast its epoch at every repeat. A refusal was rejected, since an import would need an operator.

**Test.** `TestASmallPutKeepsAnyAmountOfSupersededText`, `TestAPutThatReliesOnACopyIsSentBackWithoutIt`.

**Cost.** One more read of the store for each such put. If a put of that size fails or is skipped, the copies that were made ahead stay until their time is up, or the document is retracted.
