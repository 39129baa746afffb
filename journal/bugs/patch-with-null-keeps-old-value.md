# A null in a patch kept the old value

Found by an independent check of loads, run by a model.

**How it showed.** The patch was acknowledged, and the value was served.

**Cause.** A null was dropped, as for a put.

**Fix.** It removes its key.

**Test.** `TestANullInAPatchRemovesItsKey`.
