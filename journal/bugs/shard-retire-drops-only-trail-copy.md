# `shard retire` discarded the only copy of an audit trail

- **Found by** an independent check of the operator's tools, which a model ran.
- **It showed** as a whole trail gone, after one gateway lost its disk while the node with the copy was retired.
- **Cause.** Only `gateway remove` looked at trails.
- **Fix.** Every command that retires a node first copies, to one that stays, whatever only the leaving nodes have. So the operator's certificate may now write copies of a trail, though not a gateway's own; the anchors still vouch for the bytes. Waiting for the gateway to make the copy was the old way, and has no end if it is lost or drained.
- **Test.** `TestARetiringShardHandsOnTheOnlyCopyOfATrail`.
- **Cost.** `copy remove` needs the version store. An index node that is down is still retired unasked.
