# The Go client denied a write that it had resent

**Found by** a model, with a script on release 0.4.0.

**How it showed.** A grant was applied, its connection was reset, and its key was revoked. The client reported `unauthenticated`, which means that nothing was done.

**Cause.** net/http sends a request again by itself when a used connection breaks, and the call never learnt of that attempt.

**Fix.** The call notes when net/http asks for the body again, and then counts the write as one that may have taken effect.

**Test.** `TestARepeatsRefusalDoesNotSayThatNothingWasDone`.
