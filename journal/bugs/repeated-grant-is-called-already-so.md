# A grant that had ended was called "already so"

**Found by** a model, as a lead. Granting a row again leaves its `until`, so `picket grant` said "it was already so" of somebody who still could not read.

**Fix.** The command isn't told the row's end. It now says only that the row was there, that any end stays, and how to renew it.

**Test.** `TestARepeatedGrantIsNotSaidToBeInForce`.
