# A folder that is put back by way of staging keeps its wall

This is still open.

**Found by** an independent check of moves, run by a model.

**How it showed.** A folder with a viewer's end went through staging to a folder that he views, and back. The listed wall stayed.

**Cause.** A thing's own end goes with it, so its first place is no origin, and the wall is tied to staging only.

**What was tried.** Making an origin of each place that such a thing leaves mends this case. It was dropped: by the code, walls
on what lies inside the thing, or leaves it, would be tied to those places too, and would outlast a plain move back.
