# What no system can tell

Six scripts were claimed to be beyond mending. Such a claim needs a *twin*: an honest history in which every running node has the same disk and gets the same messages, and which must be
served. Each was checked for its twin, and for whether the twin really must be served. Two scripts showed a case that had no such twin, and were mended. Their narrower forms stand.

| script | its twin | must the twin be served? |
| --- | --- | --- |
| `added-gateway-that-is-down-is-not-awaited` | A power cut before the gateway was added. No running node has heard of it | Yes: promise 6 |
| `return-to-clean-stop-from-other-machines` | A clean restart with one of three gateways dead. The copies' own start is the twin of a reboot after a clean stop | **By choice.** Waiting for every gateway would end the leak, and bring back the outage that [the seal](starting-with-a-majority.md) was built to end |
| `resumed-machine-loses-write` | One replica crashes beside a dead one and a dead gateway, as after the loss of a zone | **By choice,** likewise: the note exists to ride that out |
| `site-without-its-archive-serves-past-fence` | The archive is lost for good, and the operator stops it. To the new site, the old one is dead | Yes, or a lost bucket ends the cluster. A lease would be that |
| `request-id-reused-while-store-is-slow` | A revocation with a fresh id, while the version store is down | Yes: no revocation waits |
| `slow-abandoned-put-replaces-later-put` | Two bare puts of one document, whose callers both wait | **By choice.** Refusing every overtaken bare put would end it, and [concurrent puts would fail](confirming-a-document.md#a-bare-write-behind-a-proxy). Any threshold only moves the window |

## The two that fell

**The resumed machine.** The script restarted both the resumed replica and the lagging one, with every witness down. The claim was that they must elect a leader, as after a plain crash.
But a majority that starts together serves nothing until it has heard every gateway, so that election served nobody. It only overwrote the write. A replica whose start brings such a hearing now votes
once those gateways have answered, and the write survives. The twin exists only if the lagging replica has run on, so that no hearing is due. The script now shows that.

**The request id.** The script's second write was a grant, and the claim was about revocations. A write that can only open now waits a second for the other store, and is then `unavailable`.
That costs little, since no query is served without that store. Memberships, parents, levels and puts may all close something, so they stay with the revocations.
So does every write of a feed. At first those waited too, and a load's note, which changes nothing, then kept its walls from being saved.

Recording each id in both stores would double every write, and fail the same way whenever the first write met a silent store.
