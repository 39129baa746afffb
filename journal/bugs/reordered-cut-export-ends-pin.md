# Reordered cut export ends pin

Found by an independent check of loads, run by a model. An export in another order was cut just after its former last row, and that ended a pin.

**Cause.** Its bytes are those of an honest file.

**Fix.** The note keeps a sample of what such a sync lacked. If two of those rows come back together, the pins stand again.

**Test.** `TestAPinStandsAgainWhenAllThatACutTookComesBack`.

Repeating the revocations in a write of their own, before the note, made the sync hang. A cut of the pinned row alone can't be told from a rehire.
