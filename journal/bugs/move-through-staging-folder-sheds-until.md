# Move through staging folder sheds until

Found by an independent check of who reads what after a move, run by a model. Two moves shed an end that one would have kept.

**Cause.** A move was judged once, by where it arrived, and a place that let nobody in counted as safe.

**Fix.** What leaves an end or a revocation behind records that folder as an origin, and each later move is judged by its origins too.

**Test.** `TestWhoeverOneRestrictionKeptFromATextStaysOutWhereverItMoves`.

The first version recorded a suspected move's origin as certain, so that a later move made a wall which no question listed. The importer's twin found that. An origin now carries its questions.
