# `status` passed just after `gateway remove --lost`, with a trail on one node

- **Found by** an independent check of the fixes to `status`, which a model ran.
- **It showed** in about half of the tries, for up to five seconds.
- **Cause.** A gateway reads `cluster.json` twice a second, and that removal returns at once, so its old count stood.
- **Fix.** It reads the file again when it is asked for its status.
- **Test.** `TestAGatewayThatIsAskedJustAfterARemovalCountsAgain`. `TestStatusWaitsForALostGatewaysTrail` has the whole case, but on a busy machine passes without the fix.
- **Cost.** A host that hasn't been given the new file still has the old count; `status` warns of that file.
