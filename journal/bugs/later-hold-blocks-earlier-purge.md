# A later hold blocks an earlier purge in a list

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** A purge that waits in a list can't be applied if the old cluster held that id afterwards, until the hold is released by hand and placed again.

**Cause.** The list puts off a purge that overrules a write here, but applies the later hold at once.

**Not tried.** Putting off the hold too would leave its text unheld meanwhile.

**Script.** `faults/catch-up/later-hold-blocks-earlier-purge.py`.
