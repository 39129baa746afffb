# A noted folder's retraction missed a file that a load had moved

**Found by** a model that tested the fix for [restrictions on hold](../a-held-cluster-takes-every-restriction.md), before its release.

**How it showed.** One load brought the folder, the next moved a file out, and the release served it.

**Cause.** The selection was made only at the release.

**Fix.** The release is refused, and names the files that have left since the note.

**Test.** `TestWhatIsNotedBindsTheLoadsBeforeTheRelease`.
