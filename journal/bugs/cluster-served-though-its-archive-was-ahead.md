# A cluster served though its archive was ahead

A model found it, in a check of release 0.4.0.

**How it showed.** All running nodes went back to older disks. `status` said that the archive was ahead, and a revoked document was served.

**Cause.** That finding only stopped the archiving.

**Fix.** A gateway compares the stores with the archive before its first answer, and names the archive's last write to them as any witness would. The point has a term that no store has, since a copy uses the same revisions and terms. A call that began before the hold is refused too: its snapshot is taken while the gateway waits for the archive. It costs two fences and two reads of history at a gateway's start.

**Test.** `TestOnlyTheOperatorStartsAnArchiveAnewIfEveryNodeHasGoneBack`.
