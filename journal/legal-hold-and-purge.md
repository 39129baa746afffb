# Keeping text for auditors, and erasing it for good

## The problem

Index nodes erase superseded and retracted text within minutes, by one rule (`erasable`) that several fault checks lean on.
Compliance wants two exceptions in opposite directions: text that is never erased and never found (a hold), and text that is
erased now, with proof (a purge). The danger of the first is a leak: text that stays on an index node is one bug from a result.

## Options

| option | why not, or why |
| --- | --- |
| Teach `erasable` about holds, and leave old blobs in place | Repair, hand-over, backup, restore and catch-up each know only a document's latest content. All five would need a list of older blobs, and a replica that was down for a put would never fetch it |
| Put kept text in the version store | Replicated for free, but Raft logs and the history keep it for 90 days, so no purge could remove it |
| A separate archive service | A new role, with its own replication, backup and faults |
| **Copy the version to a hidden document** | Chosen. The id starts with a NUL, which no caller may send; it has no grant, no vectors, and has always been expired. Three independent reasons keep it out of results, and it is repaired, moved and backed up with no new code |

When to copy was the second choice. Copying at retraction makes a retraction wait for index nodes, and a retraction must
work while they are down. So a hold copies the present version at once, and each later put carries its own copy. The gateway
doesn't look for holds on every put: the store sends back a put of a held document that has no copy, and only then does it.
`keep_superseded` copies at replacement instead, since copying at the put would double every document that is never revised.

A purge is a retraction that also drops the copies. It erases nothing by a path of its own: it asks each node what remains, and
the question hurries that node's sweeps, to one a second.

## What went wrong on the way

- Hurried sweeps also shortened the wait for *other* documents' fingerprints, which was counted in sweeps. It is now timed too.
- `ReadKept` first went with the scope `audit`. Keys made for monitoring have that scope, and the release promised that it
  returns no text, so an upgrade would have given them every held document. It has its own scope.
- Restore's verifier took every record that isn't a document for a root. The first end-to-end test found it.

## Figures

Single runs of the commands against `picket up`'s 14 nodes, with 220,000 chunks, on a machine overloaded threefold:

| | 10 chunks | 20,000 chunks (7.5 MB) |
| --- | --- | --- |
| `hold` | 0.05 s | 0.6 s |
| `audit kept --version` | 0.08 s | 0.8 s |
| `purge`, until every node has confirmed | 16 s | 14 s |

A purge waits for staging epochs to close and for sweeps, not for the size. Replacing every document took 10.3 s, and 14.2 s with
`keep_superseded`; the first imports, which should have been equal, took 13.3 and 6.5 s, so that difference is within the noise.

## What an independent check found

No held version was lost in 2,521, across faults, resharding and a restore: the hidden copies did their job. Every fault was in
what the design had left to "a document": I had forgotten that a file has several ids over its life, and that a restore has a past.

| found | mended by |
| --- | --- |
| A renamed file lost its hold, and a purge missed its old id's kept versions | The withdrawal passes the holds on, even before the new place has a version; a purge covers earlier and later places |
| A second matter's hold replaced the first's | One hold for each reason |
| `catch-up` only printed the holds and purges since the backup, so purged text was readable again | It repeats them through a gateway: holds before any retraction, purges after |

## The second check: a rule in place of lists

A check of c850a07 lost held text in two ways, and got a false receipt. Each time, the gateway had a list of what to copy
and the store had another of what to mark as held. Reading the code for the same kind found more, and the tests in
`e2e/holds_test.go` have them all.

| fault | cause |
| --- | --- |
| A hold that followed a file to a stored document copied nothing | Only `Hold` copied, and only the id that it was given |
| The parts of a split file were listed as held, and never copied | A new place counted as held only if it had the file's first id, which parts don't |
| A hold between a withdrawal and the put missed the new place | It followed stored documents only |
| A paused shard made a retracted version count as erased | "No answer" was read as "nobody has it" |
| A key for documents retracted a copy | `moved_to` was checked as text, not as an id |
| A hold just after a purge copied the purged text | Nothing recorded which versions were purged |
| A purge missed the copies of a file that was merged in, or whose old id was reused, and the backups from before a move | It found earlier places by the file's first id |

**The rule** is now the store's: a live version of a held document has a copy, or the command is sent back.

| option | why not, or why |
| --- | --- |
| Let the hold land as a debt, and copy in the background | No hold would ever be refused. But retracted content isn't repaired, moved or backed up, so a retraction before the copy would leave the text on borrowed time. Not built |
| Have the gateway walk the moves itself | A second list, which is how this began |
| **The gateway tries the command as a dry run, and copies what that would hold** | Chosen. It costs three more reads for each hold or batch of moves. A move of a held file now needs the new place's shard |

A copy is also out of reach by construction: the state machine's `load` returns nothing for its id, and `save` refuses it.
So a move that c850a07 stored with such an id does no harm either.

A hold's copy has an id that follows from the version. With a random id, a hold that lost a race with a purge would leave a staged
copy on disk for two epochs, under a name that the receipt couldn't ask about.

Entries that c850a07 left in a Raft log must not be refused on replay, since other replicas have applied them. So the new rules
apply only to entries of protocol 3. Gateways mend what that release left: they copy a held live version that has no
copy, and record where held files went. They can't bring back what was erased. `status` fails for a copy that was retracted, but a
version that was never copied and is gone left no record to find.

Every put now reads its document's holds. Applying 500,000 puts to a store in memory took 2.5 and 2.1 s with that, and 2.1 and
1.5 s without, on a busy machine: about 1 µs a document.

One rule is not tied to the protocol: a copy is out of reach for old entries too. I had c850a07 retract a copy, and upgraded. After a
clean stop, `status` named the lost version. After a kill, the replay skipped that retraction and the text was readable. So
replicas could differ in that one record, if such a retraction was among the last entries before the upgrade.
