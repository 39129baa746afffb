# catch-up-leaves-newer-version-on-old-disks

- **Found by** the journal's own list, which a model wrote.
- **It showed** as a listed document that nobody could put again, though the old disks had it.
- **Cause.** Only held text was read from them.
- **Fix.** Newer versions are recovered under their numbers, if both stores are whole, the embedding is the same, and [no write here bears on them](catch-up-after-a-write-leaves-newer-versions.md) (`catchup_newer.go`). Otherwise they are listed as before: only a put can compare them with what was closed here.
- **Test.** `TestACatchUpFromPartOfTheDisksKeepsWallsAndRecoversTheRestLater`.
- **Cost.** Catch-up reads the index disks.
