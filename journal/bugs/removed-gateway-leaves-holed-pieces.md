# The archive kept stray pieces of a lost gateway's trail

**Found** by an independent check of [the fix that archives such a trail](removed-gateways-trail-is-never-archived.md), run by a model. That fix had caused it.

**Cause.** The others had listed the archive before the gateway was removed, so they didn't know its pieces, and deleted only the first when the whole file was there.

**Fix.** A gateway lists the archive again before it sends a removed one's trail.

**Test.** Only the finder's script, which needs three gateways and their timing.
