# A killed backup could leave a directory that every rerun refused

**Found** by an independent check of the operator's tools, run by a model. A random kill first met it.

**Cause.** A rerun knew what a backup leaves only by its lock. It didn't know the empty folder from before the lock, or the manifest's temporary file.

**Fix.** An empty `unfinished` folder counts as nothing, and the temporary file is made inside it.

**Test.** `TestABackupTakesADirectoryThatAKillLeftOrWhoseNameIsLatin1`, seen to fail, has the empty folder. Only the finder's script has the temporary file.
