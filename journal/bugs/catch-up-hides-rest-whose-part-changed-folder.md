# A late catch-up hides the rest of a split whose other part changed folder

Open, with no attempt: it was found too late for a fix to be checked.

**Found** by an independent check of the fixes, run by a model.

**Cause.** The fix that withdraws the old ids of a lost move takes the rest for one, and a load then takes that for a deletion. It was kept: without it, 8 of the check's 168 cases served closed text, and with it none.
