# S3's conflict was taken for a stored object

An independent check of backups and archives, run by a model, found it. The gateway deleted the pieces of a file that the archive never got.

**Cause.** A 409 was reported as `ErrExists`.

**Fix.** It is tried again. Pieces go only once an object that existed already has been read back.

**Test.** `TestAConflictSaysNothingOfWhatIsStored`.
