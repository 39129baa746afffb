# Renamed folders and scans lost their walls when the permission store went back

- **Found by.** An independent check of `release`, which a model ran.
- **Showed as.** A walled-off user read a new file in a renamed folder, and a renamed scan once it had text, though every wall and the import were repeated.
- **Cause.** `release` repeated only the moves that the version store has links for, and those join documents. No later import saw the others again.
- **Fix.** An import records each of its copies of restrictions in the version store, before the writes that end the move, and `release` replays them in order as guesses. The record has the ids' folders too, since a file that passed through a walled folder in the lost time would otherwise take no wall along.
- **Test.** `TestRenamedFoldersAndScansKeepTheirReadersWhenThePermissionStoreGoesBack` compares seeded histories of renames with the cluster as it was before it went back.
- **Cost.** An import with moves makes three more writes for each batch of them. The source history `copies/latest` is reserved.
