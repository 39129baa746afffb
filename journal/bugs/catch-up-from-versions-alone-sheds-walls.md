# catch-up-from-versions-alone-sheds-walls

- **Found by** a check of the core under faults, which a model ran.
- **It showed** as moved text without the backup's walls, after a catch-up from the version store and an import.
- **Cause.** The import takes a link as proof of a copy of restrictions, which was in the lost store.
- **Fix.** Catch-up repeats the copy for each link whose stamp no permission survivor reaches (`catchup_lost_copies.go`). The first try copied as to a placed document, and random histories then showed placements by hand being shed.
- **Test.** `TestACatchUpFromPartOfTheDisksKeepsWallsAndRecoversTheRestLater`.
- **Cost.** The copies are guesses, so a new place may wait for its folder. They are listed.
- **Also found** by those histories: a guess from a file's own directory replaced an earlier guess from another folder, and the file was then released into that directory. The earlier one now stays (`TestAFileWithTextFromTwoFoldersStaysWithheldInEitherOrder`).
