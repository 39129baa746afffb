# One lost trail file made `audit who` fail for every range

**Found** by an independent check of [the fix that reports such a file](who-passes-over-lost-archived-trail.md), run by a model. That fix had caused it.

**Cause.** A walk reads each chain's last file whatever the range.

**Fix.** A lost file counts only if its name says that it reaches the range.

**Test.** `TestARemovedGatewaysTrailIsArchivedAndItsLossIsReported`, seen to fail, and the finder's script.
