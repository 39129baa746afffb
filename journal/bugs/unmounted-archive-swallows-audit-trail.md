# An unmounted archive swallowed the audit trail

An independent check of backups and archives, run by a model, found it. Files were written into the empty mount point, and then deleted from the nodes.

**Cause.** Only the directory's existence was checked.

**Fix.** A write, a deletion and an empty listing need the archive's marker.

**Test.** `TestAnEmptyMountPointIsNoArchive`.
