# A leader that no full-sized packet reached stayed the leader

- **Found by** an independent check of the fixes for nodes that half fail, which a model ran.
- **It showed** with an MTU of 1,500, when packets over 1,400 bytes to the leader were dropped. Every revocation failed.
- **Cause.** The probe's connection couldn't finish its TLS handshake, so the leader looked down rather than deaf.
- **Tried and undone.** A handshake that timed out counted as deafness. A gateway that was simply cut off from the leader, behind a proxy, then deposed it,
  and `TestTheTrailsCopyFailsOver` failed. Keeping the probes' connections open wouldn't help a gateway that starts during the fault.
- **Fix.** Writes are [relayed through followers](../relaying-writes.md), and the leader gives way when a majority can't deliver one.
  In the script, the first revocation took 7.6 s, and none of 64 failed.
- **Test.** `TestALeaderThatLargeMessagesDoNotReachIsReplaced`, `TestALeaderThatTakesNoNewConnectionIsReplaced`.
