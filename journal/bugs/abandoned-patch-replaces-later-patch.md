# An abandoned patch replaced a later one

Found by an independent check of loads, run by a model.

**How it showed.** Behind a proxy, it set a value again that had been removed.

**Cause.** A bare patch took turns as a put does, and so got a newer basis.

**Fix.** It gets none newer than its arrival. A bare patch that is overtaken is `unavailable`.

**Test.** `TestABarePatchIsNeverLaidOverALaterWrite`.
