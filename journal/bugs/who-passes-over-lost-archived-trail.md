# After a restore, `audit who` passed over a trail file that the archive had lost

**Found** by an independent check of the operator's tools, run by a model. Its readers were left out, and no problem was named.

**Cause.** It walked the objects that were there. A chain's only or last file leaves no hole, and only `archive verify` read the list of finished files.

**Fix.** The files on that list count as objects too, so reading a lost one fails, and is reported like any other.

**Test.** `TestARemovedGatewaysTrailIsArchivedAndItsLossIsReported`, seen to fail without each of its two fixes, and the finder's script.
