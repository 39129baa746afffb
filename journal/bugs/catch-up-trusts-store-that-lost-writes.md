# catch-up-trusts-store-that-lost-writes

**Found by** an independent check of the operator's tools, which a model ran.

**How it showed.** A store that was on hold for lost writes was called known to its end.

**Cause.** Its record of the loss was not read.

**Fix.** It gives exit 1. See [catching up late](../catching-up-late.md).

**Test.** `TestAStoreThatLostWritesIsNotKnownToItsEnd`.

**Cost.** None.
