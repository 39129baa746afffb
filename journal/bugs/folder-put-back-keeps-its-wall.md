# A folder that is put back by way of staging kept its wall

**Found by** an independent check of moves, run by a model.

**How it showed.** A folder with a viewer's end went through staging to a folder that he views, and back. The listed wall stayed.

**Cause.** A thing's own end goes with it, so its first place is no origin, and the wall is tied to staging only.

**What was tried.** Making an origin of each place that such a thing leaves mends this case. It was dropped: by the code, walls
on what lies inside the thing, or leaves it, would be tied to those places too, and would outlast a plain move back.

**Fix.** A wall says whether it stands for its object's own exclusion, and the store notes the folders that such an object has lain in. The wall goes
when it is back in one that lets nobody past that exclusion. It stays while a load's temporary wall is up, as the place may have yet to get its viewers.

**A wrong guess** was to drop it in any folder that lets nobody past. A renamed folder is such a one until the night's sync gives it its viewers again.

**Test.** `TestTheWallForAThingsOwnEndGoesWhereThatEndIsEnough`.
