# A restore from an archive that was killed in its last step couldn't be run again

**Found** by an independent check of the operator's tools, run by a model. A random kill first met it. 0.3.0 didn't have it.

**Cause.** The last step closes the gates again, to take the entries that have arrived meanwhile. A rerun saw a finished restore, and saved the archive's new credentials expecting an open gate.

**Fix.** If the gate is closed, the rerun leaves that save to the step that takes the gates over.

**Test.** `TestARestoreThatIsKilledAsItTakesLaterEntriesIsRunAgain`, seen to fail, and the finder's script.
