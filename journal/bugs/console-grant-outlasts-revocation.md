# A grant that the console had given up undid a later revocation

**Found** by an independent check of the console, run by a model. It cut the network as Grant was pressed, revoked at another gateway as the page advises, and healed the cut. The kernel sent the request again, and the grant landed.

**Cause.** The console's writes were bare, so their basis was the time at which a gateway read them. The Go and Python clients send one, and nobody had counted the console as a client.

**Fix.** Every call of the console sends the basis that its last answer brought, and is repeated on `STALE_BASIS`. Reads send it too, so that the page needs no list of writes.

**Test.** `TestAGrantThatTheConsoleHasGivenUpUndoesNoLaterRevocation`, seen to fail, and the finder's script.
