# After `restore --to`, a SCIM record that changed twice counted as changed in both clusters

**Found** by an independent check of the operator's tools, run by a model. Nobody had written to the new cluster.

**Cause.** A list's line replaces a record only if that is still as it was restored, but an earlier list had changed it.

**Fix.** Unless a client has changed it here, the line replaces the record as it is.

**Test.** `TestADirectorysRecordThatOnlyTheOldClusterChangesIsNoConflict`, seen to fail, and the finder's script.
