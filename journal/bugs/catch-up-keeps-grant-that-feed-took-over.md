# catch-up-keeps-grant-that-feed-took-over

**Found by** an independent check of the operator's tools, which a model ran.

**How it showed.** A grant outlived the feed that had taken it over.

**Cause.** Catch-up ignored the sources of a fact that both sides had.

**Fix.** It takes the survivor's sources, unless the fact was changed here. See [catching up late](../catching-up-late.md).

**Test.** `TestAGrantKeepsTheSourcesThatItLastHad`.

**Cost.** None.
