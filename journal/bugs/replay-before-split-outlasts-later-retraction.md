# A replay from before a split outlasts a later retraction

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** If a feed's night from before a split is loaded again, the rest serves the other part's text, and goes on doing so when that part is walled or retracted later.

**Cause.** `checkReplay` gives the line what closes the other part at that time, and leaves no link for what comes later. `HasTaken` doesn't know the version that was split.

**Not tried.** The split's record could keep that version's digest, so that its replay is outdated. That would miss an edited replay, and would skip a feed's undoing of a split. A lasting link is the whole fix.

**Script.** `faults/sources/replay-before-split-outlasts-later-retraction.py`.
