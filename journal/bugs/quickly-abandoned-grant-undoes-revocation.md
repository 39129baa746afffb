# A grant that was abandoned quickly undid a revocation

- **Found by** an independent check of late writes, which a model ran.
- **It showed** when a bare grant lay unread for 0.15 s, behind a proxy that kept the connection. Its caller gave up, a revocation was acknowledged, and the grant undid it.
- **Cause.** Within 250 ms, a connected caller got the store's latest revision as its basis.
- **Fix.** It gets the revision that the store had when the request reached the host. The kernel says how long the request lay unread (`TCP_INFO`),
  and a poll asks the leader how old its revisions are (`ago_us`). Only durations are compared. A slow reply makes the basis older, never newer, and the gateway asks again.
  The guard of puts against expiries and retractions now uses that point too; its fence began only after the stall.
  Two sources that add one membership at once would then have refused each other. So such a closing also records what was asked, and doesn't stop a write that asks the same.
- **Test.** `TestABareWriteThatLayUnreadBrieflyReopensNothing`, `TestSourcesThatAskForTheSameMembershipAreNotLateForEachOther`,
  `TestASettingIsLateExactlyIfSomethingElseWasAskedSinceItsBasis`.
- **Cost.** Of two concurrent bare writes that disagree about one permission, the later may get `unavailable`. A membership, move or level closes 16 bytes, not 8.

These were compared on paper:

| option | why not |
| --- | --- |
| A fence begun when the request is read | It comes after the stall, and so covers the revocation |
| What the gateway knew when the request landed | It lags, so "revoke there, grant here" would fail |
| That, but only if the request lay unread or the fence was slow | The same, on a busy machine |

## What is left, and why

- **The error of the dating:** 2 ms, and up to three kernel ticks for a request that lay unread. Without it, an honest grant that follows a revocation at once would be refused.
- **Later bytes on the connection,** as with HTTP/2 or a long body, since the kernel dates only the latest. A stall under 250 ms is then not covered, nor is one off Linux.
- **A request that waits in the proxy.** It reaches the host after the revocation, byte for byte like an honest new grant.
- **A put against a later put.** An abandoned one looks just like the slower of two concurrent writers, who must both succeed.
