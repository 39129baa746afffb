# A stopped host was moved unasked, and woke with its witnesses

- **Found by** an independent check of `move`'s question, which a model ran.
- **It showed** when every node of a host was stopped and moved. The host rebooted, cut off, served a revoked file and acknowledged a wall.
- **Cause.** `move` took a refused connection for off, since a stopped majority must hear its witnesses. Here they had left the same host.
- **Fix.** `cluster.json` also records the places that index nodes are moved from. The move after which most of both stores and of every shard's voters
  have left always asks, and names every old host. Until then, the old side needs a witness that is still in the cluster.
  Gateways aren't counted, since one can also leave by `gateway remove`, which asks nothing.
  Asking at every move of a stopped majority is simpler, but would break the usual replacement of an only replica, as 0.1.2 documents it.
  **It leaves a hole:** a shard that is added between the moves. A silent witness was [another](move-counts-stopped-witness-as-staying.md).
- **Test.** `TestAStoppedMajorityIsAskedAboutOnceItsWitnessesHaveLeftToo`.
- **Cost.** A script that moves a whole cluster needs `--hosts-off`.
