# overlapping-moves-are-refused-for-a-based-on-never-sent

**Found by** a model.

**How it showed.** Two workers loaded the moves a to b and b to c at once. One was refused for good, for a `based_on` that it hadn't sent. Or both loaded, and c lacked the wall of a.

**Cause.** The gateway gave each copy the token of the one before as `based_on`, whose refusal is final. And each copied before its move was recorded, so neither saw the other.

**Fix.** The copies keep the request's basis, and name the earlier ones as their own. One that another request overtakes is refused as one to send again. A put also makes the copies that the moves to its old ids still owe.

**Test.** `TestOverlappingMovesAreNeverRefusedForGood`.
