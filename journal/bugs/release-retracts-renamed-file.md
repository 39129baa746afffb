# `release` retracted a file that the lost writes had only renamed

- **Found by.** An independent check of `release`, which a model ran.
- **Showed as.** After the version store went back past a rename, the file stayed retracted under its new name.
- **Cause.** The old id's content was erased, which was taken for a purge.
- **Fix.** If the permission store has the rename, has lost no history of that time, and has no trace of a retraction under any later id, the old id is withdrawn. The next import finishes the move.
- **Test.** `TestReleaseTellsARenamedFileFromAPurgedOne`.
- **Cost.** A file that was deleted, or edited as it moved, is still retracted. So is a renamed one if a gateway may have lost traces.
