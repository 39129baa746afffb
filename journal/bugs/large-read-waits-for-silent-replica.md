# A large read waited for a replica that was cut off in mid-reply

- **Found by** an independent check of the fixes for nodes that half fail, which a model ran.
- **It showed** as reads of 1.3 to 1.6 s, which had taken 0.2 to 0.4 s.
- **Cause.** Half a reply counted as one that is arriving, until the node was found down.
- **Fix.** It stops counting once the replica has been silent for as long as stalls it. The 30 ms that make it silent are too few, since on a slow link
  the answers to pings queue behind the reply.
- **Test.** `TestALargeReadLeavesAReplicaThatFallsSilentInMidReply`.
- **Cost.** Such a read moves on after about 200 ms.
