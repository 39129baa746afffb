# A new hold lets a release copy purged text

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** If held versions wait for a list, and their document is released, purged and held again here before the next `release`, that copies the purged text in.

**Cause.** To purge again what a list has purged writes nothing, so [the release goes by the missing hold](release-copies-back-purged-text.md). [The fix that copies such versions](held-versions-wait-for-list-for-ever.md) caused this, and stays, since held text was lost.

**Not tried.** Counting any change of the holds here would lose held text after a mere second hold. The repeated purge needs a record of its own.

**Script.** `faults/catch-up/new-hold-lets-release-copy-purged-text.py`.
