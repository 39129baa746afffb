# A flipped bit in a host's `cluster.json` could still undo a move everywhere

**Found** by an independent check of the core, run by a model.

**Cause.** Only the operator's file got a checksum at `upgrade finalize`. Bundles of 0.3.0 had none, nor had a `membership.json` that was copied over the file, and the version store's leader merges its host's file into the membership.

**Fix.** Once there is a membership, a node shares no file without a checksum. `membership.json` carries the checksum that `cluster.json` needs. Refusing a copy that fails its whole-file checksum was rejected, since addresses may be edited by hand.

**Test.** `TestNoFlippedBitInAHostsFileChangesTheMembership`, seen to fail, and the finder's script in both forms.
