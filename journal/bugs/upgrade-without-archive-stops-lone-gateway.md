# An upgrade while the archive was away stopped a lone gateway

- **Found by** a model, which listed it with a script. It was a regression of [the fence's fix](fenced-cluster-serves-while-archive-is-away.md).
- **It showed** as a gateway that refused everything after its upgrade from 0.3.0.
- **Cause.** That release saves no clearance, and only another running gateway could vouch in place of one.
- **Fix.** At its first start after the upgrade, a gateway reads which leader its predecessor saw last. If that one still leads and has not stood still, only the gateway was away. An empty file marks later starts, since this release also sees leaders under which it may not serve.
- **Test.** `TestOnlyAnEarlierReleasesGatewayVouchesForTheLeaderThatItSaw`. The script, which needs that release's binary, passed.
