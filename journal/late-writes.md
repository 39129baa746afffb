# Late writes (promise 8)

## The problem

`late-grant` showed it 13 times in 15: a grant lies in a paused gateway's socket, its caller times out, a revocation is
acknowledged elsewhere, the gateway wakes, and the grant commits. `signin-hedge` is the same with only acknowledged commands.
`reinstate-race` is its cousin: `expected_version` compares a number that a retraction doesn't change.

## The invariant

Every copy of a write carries a basis: a revision that existed while its caller was still waiting. Anything sent after the
caller stopped waiting has a later revision. So it is enough to refuse a write that could open what was closed after its basis.
All the design is in two questions: how the store knows what was closed, and who may choose or raise a basis.

## How the store knows

These were compared on paper, not built. Only the last was timed.

| option | why not, or why |
| --- | --- |
| A deadline on each write | A caller may give up at any time, and it needs clocks |
| A revision beside every key, tombstones for ever | A second record for each of 11M parents and memberships; names that are gone would stay for ever |
| A fixed table of revisions by hash | Two concurrent batches of 10,000 keys collide almost surely in a million slots, and would refuse each other |
| Reading the history since the basis | It lacks removals that changed nothing, and those are the point: the revocation overtakes its grant |
| **One record a revision, of the hashes that it closed** | One sequential write of 8 bytes a key. A check reads only what was closed since the basis. A collision can only refuse a safe write. Chosen for permissions and settings |
| **The revision in the document's own record** | It is read and written anyway, and has no horizon. An editor's `based_on` may be hours old, so documents use this |

Closings are kept for 100,000 revisions, and a check reads 16 MiB at most. Past either, the basis counts as stale, which
costs a waiting caller one round trip.

A trap found while designing it: replicas flush at different points, so after the upgrade they replay different stretches of
the old log. Had replayed entries recorded closings or revisions, replicas would have diverged. Entries of protocol 1 record nothing.

## Who chooses the basis

- **Our client** sends the last basis that it was given, and the gateway never raises it. A refusal brings a new one, and a
  client that receives the refusal is by that fact still waiting. This holds however long a copy lies anywhere.
- **A bare request.** First idea: fence the store when the request is read. Wrong: the fence can itself be held up past the
  revocation. Second idea: use what the gateway knew, and always refuse on conflict. Safe, but "revoke at one gateway, grant at
  another" would fail for a plain `curl` user within the 100 ms that gateways lag. Chosen: the basis is from ten ticks ago, since ticks
  stand still in a stall, and the gateway raises it only if the kernel says that the caller is still connected *after* the newer
  revision was learned. After a stall of over 500 ms it doesn't believe the connection either, since a proxy may hide a hang-up.

A bare caller that gives up without closing its connection looks like one that is waiting. So the basis is raised
[no further than the request's arrival](bugs/quickly-abandoned-grant-undoes-revocation.md), except for
[puts that take turns](confirming-a-document.md#a-bare-write-behind-a-proxy). `based_on` covers those.

The refusal of a stale basis is not remembered under the request id, since the repeat has the same id. A refusal for
`based_on` is remembered: otherwise a copy could succeed later, once its change to the contested key had become a no-op.

## Request ids

They now belong to a credential. Receipts of 0.1.0 have no author, but the history has, so they are matched through it.
The other store is asked whether it has served the id, beside the stamp and for as long: a revocation must not wait for it.
So with that store down, an id that is used for both kinds of write goes unnoticed, and both writes are applied.
