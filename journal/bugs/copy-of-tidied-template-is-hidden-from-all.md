# A copy of a tidied template is hidden from all

- **Found by** an independent check of old editions, which a model ran.
- **It showed** when a template moved into a subfolder, and was copied with its date to a folder with one more viewer.
- **Cause.** `matchBackups` asked whether the folder had changed, and not whether that cost a reader.
- **Fix.** The copy keeps its grants if the moved file still inherits from its old folder, and the old id has no viewer of its own (`KeepsGrants`).
  Walls and levels follow it as before. Paths alone won't do, since a subfolder may be cut off from its parent.
- **Test.** `TestADatedCopyKeepsItsFolderIfAMoveCostNoGrant`.
- **Cost.** An import that finds such a copy lists the permissions once more. If its key may not, the copy counts as a backup.
- **Left.** Grants are judged as they are when the copy comes, so one that the old folder has lost since the move doesn't count.
  A new folder that has only the copy takes the template's walls itself.
