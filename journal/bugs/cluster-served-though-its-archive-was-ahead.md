# A cluster served though its archive was ahead

A model found it, in a check of release 0.4.0.

**How it showed.** All running nodes went back to older disks. `status` said that the archive was ahead, and a revoked document was served.

**Cause.** That finding only stopped the archiving.

**Fix.** A gateway compares the stores with the archive before its first answer, and names the archive's last write to them as any witness would. The point has a term that no store has, since a copy uses the same revisions and terms. A call that began before the hold is refused too: its snapshot is taken while the gateway waits for the archive. It costs two fences and two reads of history at a gateway's start.

**Test.** `TestOnlyTheOperatorStartsAnArchiveAnewIfEveryNodeHasGoneBack`.

**Two wrong holds.** A model broke the first fix twice. A copy of the disks that ran beside production added entries to the archive, and production held itself. So only a gateway that finds no clearance
under the present leader compares, which is after a common start. And the archive may have a write that only the leader has applied, which no fence covers, so a gateway that started in an election held a healthy store.
Now the revision is named as it is, and the leader's inquiry settles it. Only other writes at a revision that the store has reached get the impossible term.
`TestARunningClusterIsNotHeldForWhatACopyAddsToItsArchive` shows the first. The second needs a cut link at one moment, and has no test of its own.
