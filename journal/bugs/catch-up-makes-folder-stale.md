# catch-up-makes-folder-stale

- **Found by** the check of recovery, which a model ran.
- **It showed** as an unchanged folder that was refused as stale after a catch-up.
- **Cause.** The import takes a record that catch-up withdrew for vacant.
- **Fix.** [Recovered versions](catch-up-leaves-newer-version-on-old-disks.md) are not withdrawn. Where they can't be recovered, [another fix](catch-up-without-index-disks-makes-folder-stale.md) ends the refusal. Counting a withdrawn record with the same sketch as kept would let a stale copy bring back a deleted file.
- **Test.** `TestACatchUpFromPartOfTheDisksKeepsWallsAndRecoversTheRestLater`, for the recovery.
- **Cost.** None.
