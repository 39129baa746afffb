# A directory whose name isn't UTF-8 ended all receipts, or wedged a catch-up

**Found** by an independent check of the operator's tools, run by a model. It backed up into `März`, spelt in Latin-1, and restored a cluster that lived there.

**Cause.** A backup's path went into the receipt, whose strings must be UTF-8. A list's path went into the origin's JSON, which then never read back as it was stored.

**Fix.** A receipt replaces the bad bytes, also of the records that are there already. A list is refused such a place before anything is saved.

**Test.** `TestABackupTakesADirectoryThatAKillLeftOrWhoseNameIsLatin1`, seen to fail, has the receipt. Only the finder's script has the list. It needed one more step, since after the refusal the list is made elsewhere, and must be applied.
