# A dated newcomer was purged with the document that had moved from its id

Found by a model that tested the forwarding of expiries as a user would, with a script of this name.

If the old id had no digest, any dated load of it was taken for the text that had moved, and the link was moved to it. A purge of either erased both.

A link now moves only if the load has the digest of the old id or of the new one (`versions/expiry.go`).
Test: `TestADateOnAnOldIDFollowsOnlyTheChunksThatMoved`, which sees the link by the date that follows it. It costs nothing.
