# A leader that no full-sized packet reached stayed the leader

- **Found by** an independent check of the fixes for nodes that half fail, which a model ran.
- **It showed** with an MTU of 1,500, when packets over 1,400 bytes to the leader were dropped. Every revocation failed.
- **Cause.** The probe's connection couldn't finish its TLS handshake, so the leader looked down rather than deaf.
- **Fix.** A handshake that times out counts as deafness, if the write's own connection isn't flowing either. Followers pass the request to give way on,
  over their heartbeats' connections. Keeping the probes' connections open wouldn't help a gateway that starts during the fault.
- **Test.** `TestALeaderThatNoHandshakeReachesIsReplaced`.
- **Cost.** A leader that finishes no handshake for another reason is replaced too.
