# A wall on a late newcomer hides its id's last document

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** If a feed merges one id into another, gives it to a newcomer and merges a third into that, and the newcomer's night is loaded last, a later wall on the newcomer hides the first document too. `picket review` lists it.

**Cause.** Not traced. It came with [the fix for late nights](missed-newcomer-cuts-later-merge.md), which stays, since it mended leaks.

**Not tried.** The first document still counts as a new id of the reused one.

**Script.** `faults/sources/late-newcomer-walls-merged-document.py`.
