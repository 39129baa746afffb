# A reinstatement beside a shard that is down is undone by the next load

Found by an independent check of the core, run by a model.

**How it shows.** Text that is reinstated under a feed's new id, while the shard that had it is down, is held back again by the next load.

**Cause.** `settleInherited` takes over all of the old id's fingerprints. Unlike `payEarlier`, it doesn't lift those that the latest version serves.

**Options.** Lifting whatever the latest version serves, as `payEarlier` does, [has leaked before](merge-beside-down-shard-lifts-retraction.md): a merged document may serve the text without anybody having said so.
A flag on each debt would be a new stored field. But a version already has `lift_pending`, for a reinstating put that didn't read its marks, and a put that can't know them yet is the same case.

**Fix.** A put or load that reinstates under a debt sets `lift_pending`, and later loads keep it until the debt is paid. Taking over the old id's marks no longer clears it, unless either id has had a retraction since.

**Test.** `TestAnOutageChangesNoFateOfReinstatedText` runs nine histories with and without the outage. The four that reinstate failed before the fix.
