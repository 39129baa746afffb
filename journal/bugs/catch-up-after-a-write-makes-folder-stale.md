# catch-up-after-a-write-makes-folder-stale

- **Found by** an independent check of catch-up, which a model ran.
- **It showed** as an unchanged folder that was refused as stale, after an unrelated put and a catch-up.
- **Cause.** Its newer files [were not recovered](catch-up-after-a-write-leaves-newer-versions.md), and the import takes a withdrawn record for vacant.
- **Fix.** They are recovered. Where they can't be, [another fix](catch-up-without-index-disks-makes-folder-stale.md) ends the refusal.
- **Test.** `TestACatchUpAfterWritesRecoversTheVersionsThatTheyDontBearOn`, for the recovery.
- **Cost.** None.
