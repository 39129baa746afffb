# A late newcomer stays hidden

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** A newcomer at the old id of a retracted or expired document is not served if its night is loaded after a later merge into it, until the merge's line comes again.

**Cause.** The merge's version is withdrawn, since the id still stood for the closed document when it came. Since [an earlier fix](missed-newcomer-cuts-later-merge.md), which caused this, the newcomer's late line is skipped as outdated, and nothing serves that version again.

**Considered, not tried.** Writing the late line, as 0.3.0 does, brings back the leaks of that fix, which are worse: it cuts the merge's link, and undoes a split. The reuse would have to serve the stored version again, and a record doesn't say whether the move that it ends was the only reason for the withdrawal.

**Script.** `faults/sources/late-newcomer-stays-hidden.py`.
