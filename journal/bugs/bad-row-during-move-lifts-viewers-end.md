# Bad row during move lifts viewers end

Found by an independent check of who reads what after a move, run by a model. With one bad row a sync moved a document in two loads, and a viewer whose access had ended read it.

**Cause.** A move was judged once, by where it arrived, and a place that let nobody in counted as safe.

**Fix.** What leaves an end or a revocation behind records that folder as an origin, and each later move is judged by its origins too.

**Test.** `TestWhoeverOneRestrictionKeptFromATextStaysOutWhereverItMoves`.

A wall for every end at departure was rejected: 2,000 ends and 1,500 moves would make three million.
