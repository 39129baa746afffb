# catch-up-from-versions-alone-sheds-walls

- **Found by** a check of the core under faults, which a model ran.
- **It showed** as moved text without the backup's walls, after a catch-up from the version store and an import.
- **Cause.** The import takes a link as proof of a copy of restrictions, which was in the lost store.
- **Fix.** Catch-up repeats the copy for each link whose stamp no permission survivor reaches (`catchup_lost_copies.go`).
- **Test.** `TestACatchUpFromPartOfTheDisksKeepsWallsAndRecoversTheRestLater`.
- **Cost.** The copies are guesses, so a new place may wait for its folder. They are listed.
