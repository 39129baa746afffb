# A folder that is put back by way of staging kept its wall

**Found by** an independent check of moves, run by a model.

**How it showed.** A folder with a viewer's end went through staging to a folder that he views, and back. The listed wall stayed.

**Cause.** A thing's own end goes with it, so its first place is no origin, and the wall is tied to staging only.

**What was tried.** Making an origin of each place that such a thing leaves mends this case. It was dropped: by the code, walls
on what lies inside the thing, or leaves it, would be tied to those places too, and would outlast a plain move back.

**Fix.** A wall says whether it stands for its object's own exclusion. Such a wall goes at any move after which the folders let nobody past
that exclusion, since the next move is judged by it again. It stays while a load's temporary wall is up, as the new place may have yet to get its viewers.

**Test.** `TestTheWallForAThingsOwnEndGoesWhereThatEndIsEnough`.
