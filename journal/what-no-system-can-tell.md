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

**The request id.** The script's second write was a grant, and the claim was about revocations. So we tried having a write that can only open wait a second for the other store, and then be `unavailable`
([the patch](grants-wait-for-request-ids.patch)). It first held up a load's note, and with that the load's walls. Once that was mended, it still failed `TestOneStoreLosesItsMajority`, which has always demanded
that one store takes every write while the other is down. Our clients give each write a random id, so they would have lost that for a mistake which they can't make. We took it back: a grant is an honest case too.

Recording each id in both stores would double every write, and fail the same way whenever the first write met a silent store.

## Attempts to refute them

A second reader looked for a rule that keeps the promise and still serves the twin. All six arguments stand, but three scripts did not show them: each had a witness at hand that a rule could have asked.
Such a rule would only have narrowed the case, so none was built. Those scripts now show the form that is left.

| case | what demands the twin | rules tried | verdict |
| --- | --- | --- | --- |
| Added gateway | Promise 6: a power cut of every node | Keep the membership outside the data directory too: a machine's image takes both back. Ask the archive: a cluster need have none | Stands |
| Return to a clean stop | Promise 6, with the loss of one host. Waiting was itself a bug, `clean-restart-waits-for-dead-gateway` | Spare only a gateway that stopped with the others: it can still start beside the copies. Have the copies notice their new inodes or machine: a cloned disk keeps both, and they can't reach the first disks to mark them | Stands |
| Resumed machine | Promise 6, with the loss of one zone. Waiting was the bug `one-crash-after-zone-loss-stops-store` | Elect nobody while no gateway runs, since nobody could be served. **That mends the script as it was.** Have the other store hold each write too: no revocation may wait for it | Stands if a gateway that missed the write runs. The script now has one, and shows the leak itself |
| Site without its archive | `archive stop` is the only remedy for a lost archive | The release asks the old site's addresses: silence must still count as death | Stands |
| Request id | Promise 1 asks only a majority of the write's own store, and a revocation's outage would leak | The gateway remembers the ids that it has seen. **That mends the script as it was** | Stands once the gateway has restarted, as it now does in the script |
| Abandoned put | The API's word that concurrent puts take turns. The contract alone would allow `unavailable` | See below | Stands across two gateways, as in the script now |

**The abandoned put.** "The first must succeed, so the second does" skips a step: a put can succeed without landing last.

- One gateway could send a document's puts in the order in which it read them. That mends the script as it was, and nothing behind a load balancer.
- The overtaken put could be acknowledged as already replaced. But if the abandoned put commits first, just after the later one was read, it is the later one that is dropped.
- The store could order puts by the gateways' clocks. Those may differ by 500 ms, and the window is 250.

So take two puts that two gateways read within that difference. In one history A's caller left before B was sent, and in its twin B's left before A was sent. No order is right in both.
Only refusing whichever is overtaken is, since a caller that still waits then sends it again. That is a small change, and makes all but one of any concurrent bare puts `unavailable`.

**A backup of 0.3.0 that lacks a move** ([the bug](bugs/backup-forgets-folder-left-under-last-release.md)). The two backups are alike, so nothing can tell which document left the folder. That much stands.
But promise 9 lets Picket close more if it lists what it closes. A restore could take all that such a backup has to have left every folder with an end or a revocation. Whoever had one would then gain nothing
by any later move until someone lifted that. It keeps the promise, and costs honest moves an operator. So this case is not one that no system could mend, and it [has been closed that way](an-old-backups-things-are-untraced.md).
