# A put that was abandoned in a short stall replaced a later one

- **Found by** work on [abandoned grants](quickly-abandoned-grant-undoes-revocation.md), which a model did.
- **It showed** when a bare put lay unread for 0.15 s behind a proxy. Its caller gave up, a newer text was acknowledged elsewhere, and the put then replaced that.
- **Cause.** A bare put whose connection was open could take a newer basis, unless the gateway had stalled for over 250 ms.
- **Wrong guess.** That nothing could be done, since the put looks like the slower of two concurrent writers. It does, but the gateway
  knows one thing more: whether it was running when the request landed. Promise 8 speaks of any stall.
- **Fix.** A put that landed where one of the gateway's 25 ms ticks is missing gets the basis of its landing, as a grant does. So do SCIM's writes.
- **Test.** `TestABarePutThatLayUnreadBrieflyReplacesNoLaterPut`, `TestARequestLandsInAStallIfATickIsMissingThere`.
- **Cost.** A concurrent bare put that meets such a stall is `unavailable`. None did in the runs below.

Bare puts of one document for 4 s, at two gateways, with the cluster and the writers on two cores. The old and the new rule ran alternately, three times each:

| rule | 4 writers: refused | 32 writers: refused |
| --- | --- | --- |
| Old | 0 of 2,290 | 0 of 2,829 |
| New | 0 of 2,636 | 0 of 2,222 |
| Old, beside eight busy loops | 0 of 852 | 0 of 842 |
| New, beside eight busy loops | 0 of 908 | 0 of 850 |
| The basis of its landing for every put (one run) | 807 of 1,144 | 1,021 of 1,056 |

What is left is [a put that is slow at a running gateway](slow-abandoned-put-replaces-later-put.md).
