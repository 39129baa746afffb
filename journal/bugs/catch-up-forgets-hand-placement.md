# catch-up-forgets-hand-placement

**Found by** an independent check of the operator's tools, which a model ran.

**How it showed.** A feed moved a document that a person had put back after the backup.

**Cause.** Catch-up ignored the sources of a fact that both sides had.

**Fix.** It takes the survivor's sources, and a person's placement counts as a change. See [catching up late](../catching-up-late.md).

**Test.** `TestAGrantKeepsTheSourcesThatItLastHad`.

**Cost.** None.
