# A removed gateway's trail was never archived

**Found** by an independent check of the operator's tools, run by a model. After a planned move, `audit who` left its responses out, and named no problem.

**Cause.** Each gateway archived only its own trail. The nodes kept the removed one's, but nobody sent it.

**Fix.** Every gateway also sends the trails of removed ones, from the nodes' copies, until the archive has them whole. Those files stay on the nodes until they age out.

**Test.** `TestARemovedGatewaysTrailIsArchivedAndItsLossIsReported`, seen to fail, and the finder's script.
