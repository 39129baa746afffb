# A move onto a document, beside a shard that was down, lifted its retraction

**Found** by an independent check of the core, run by a model, which compared each sequence of writes with and without an outage.

**Cause.** While a retraction lacks fingerprints, only text that is served already is harmless. What a giver served counted too if the giver had such a retraction of its own, though it says nothing of the taker's. The debt was then paid as if that text had been reinstated.

**Fix.** A giver's chunk is harmless only if every live document that is in doubt serves it. A withdrawn id serves nothing, so it would hold back all text of a chain of moves, and its past has gone to its successor: it is left out.

**Test.** `TestAMoveOntoADocumentInDebtBringsBackNoneOfItsRetractedText`, seen to fail, and the finder's script.
