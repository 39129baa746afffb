# Key without lift lifts end by remove and add

Found by an independent check of who reads what after a move, run by a model. Removing a parent and adding another shed a viewer's end.

**Cause.** A move was judged once, by where it arrived, and a place that let nobody in counted as safe.

**Fix.** What leaves an end or a revocation behind records that folder as an origin, and each later move is judged by its origins too.

**Test.** `TestWhoeverOneRestrictionKeptFromATextStaysOutWhereverItMoves`.
