# Revocations and ends are frozen where they stood

## The problem

A revocation or an end closes one route to a text. Release 0.3.1 judged each move against where it arrived, and gave a wall to whoever would regain the text.
That judgement depends on the order of writes, and on who is in which group, which the store can't list. Its 1,275 lines had been patched for many bugs, and six were open:

| bug | why |
| --- | --- |
| A move beside joining a group of the old place leaked | A small load wrote memberships before moves |
| A move beside a new grant at the old place leaked | The count of a folder's newcomers took him for an old viewer |
| A large return with a grant leaked | The return ended the wall before the load had granted |
| A revoked broad group hid a moved file from all | The store walled off the whole group |
| A file put back under a moved folder kept its wall | Returns were recognised by folders' names |
| A file put back kept its group's wall | The return was judged as a move |

## The options

| option | result |
| --- | --- |
| Patch the judgement again | Each earlier patch had left a neighbouring case |
| A plain wall for each revocation, on every move | No leak, but once "everyone" has been revoked at the top, every move hides a file from all |
| Read the old folder live | Opens when that folder does, and closes when it is deleted |
| **Freeze the old path, and let readers decide** | Chosen. In a model of honest feeds, 0.1% of innocent readers were hidden, against 6.6% on 0.3.1 |

The first five bugs are gone. The sixth stays by rule: the revocation did keep her out in the second folder, and a return ends nothing.

## How it is stored

- **A departure is a fact without a value,** as `requires` is. Its target is the hash of its record. So copies to new ids, provisional layers, answers and backups needed nothing new.
  A departure with its content in the value would have needed a second version of each.
- **Revocations, ends and viewers are frozen apart,** each folder's once. Moving 20 more files out of a folder stores no further record.
- **A lift marks the rule in the frozen records of its holder.** Rewriting the departures would cost a write for each file that has moved. A record of lifts with serial numbers would be a further thing for every reader to know.
  The price is that a name stops being its content's hash, so a later move takes the next `edition`.
- **A leaver's marker has an epoch,** which counts only the requests that wrote a marker. A revision would have made every request's departures differ, and means nothing after a restore.
  A renamed user or group gets a marker too. The model had no renames of people, and a new name would have shed the departure.

## One request is one step

The model writes ends, then departures, then the rest. Reordering a request's rows would have changed what is held back. Instead a journal keeps what the request overwrites,
and the departures are made at its end, from the state before it and the ends that it brought. No order of rows can then matter.

A large load must take its departures before it removes viewers and members, or it hides a renamed folder from all of a revoked group, and frees a leaver.
It announces each move with a temporary wall that has no members. A new kind of change would have been refused by the last release's gateways during an upgrade.
An older importer announces nothing, and departs at the move itself, which is still before its grants.

## What the twin found

`departures_twin_test.go` runs each history as single writes and as writes of one to four steps, against a model over whole listings. It also has a judge that knows no departures.
1,200 seeds of eight nights gave 36 mismatches in the first version, and none was a leak:

- The second call of a copy carried the old id's departures again, by then with fewer viewers, or without a postponement. They are now carried once.
- A file left a folder that got its first parent in the same large load, and took that parent's ends. Such folders are announced too.
- The model counted both the revocation and the end of one viewer. The store lets the revocation stand for both, and the model now does.

Reading found two more. A new id that is given its old id's parent, and then moved by the same load, departed twice. And a copy that is never said to be placed had covered its first parent without giving a departure, which was a leak.

## Wrong guesses

- **"A withheld file needs no departure."** One release must serve it to all, so the first version left the folder's revocations out. But a key without `lift` may place a withheld file by hand.
  A provisional departure would have kept the question open after the file had gone back. So the departure waits: a release drops it, and anything else that serves the file gives it.
  The first version passed waiting departures on once for each way through the questions. One seed of the importer's twin made 6,000 of them for one file, and never ended. They are now joined by departure.
  What left a withheld folder also missed the departure that waited there, which was a leak, and the migration gave a withheld file's at once, so that its release no longer served it. An upgrade test on 0.2.0's data showed the second, and that led to the first.
- **"Closed folders already tell a shard enough."** A shard dropped only a closed folder's own grants, and a departure cuts off those from above. A closed folder now does both.
  Documents with their own departures are listed to a shard at once, after it has proposed 100. Neither has been timed.

## The migration

Each origin becomes a departure that also admits the present viewers. The leader converts 2,000 at a time, and a request that moves anything first converts what is left, or is refused until few are.
Converting later would admit the new place's viewers.

On 60 random worlds written by the 0.3.1 binary, 201 of 720 pairs of a user and a document read before the upgrade, and the same 201 after it. Everything was then moved to a folder that all view:
none of the 94 pairs that a revocation or an end had closed read again, and none of the 201 lost. `picket lift` went from 41 lines to 115, since origins were not listed.

## What it costs

`what-a-move-writes.md` has since changed how departures are stored, and frees their records.

- A line is listed for each revocation or end that something has moved from under, even if it keeps nobody out today.
- Frozen records, and departures whose lines are all lifted, are never deleted.
- A postponement at a folder reads all frozen records, and the objects of those that have an end of its viewers.

## The review

Three leaks, each now with a test that failed:

| leak | rule now |
| --- | --- |
| Exports and catch-ups lacked a departure that waited at a withheld file. A key without `lift` could place the file in the other cluster, and the revoked read it | Both carry it, as one that is due. A release there then needs a `lift` too |
| A feed's grant on a withheld file served it without that departure | A viewer of its own makes it due, unless a person with `lift` gives that |
| A load was cut off after announcing a file and its folder. A person moved the folder, and revoked a reader there. The repeat still took the announced path | That path serves only if the load itself has changed it |

Giving a waiting departure at once, for the release to delete, would remove the special case. It wasn't built: a suspected move's departure is provisional, and that had kept questions open.

Announcing gives a key without `lift` nothing, since such a key can grant the old place to a group of the revoked user anyway.
Matching postponements by equal times stays. It needs the scope `lift`, and release 0.3.1 also let that viewer read on. The manual now says so.

A watch told of an end only at the place that was left, and not at all once that had lost it. It now names what has moved. The history of a document or folder follows its departures' frozen records, and so shows their lifts.

One run, with 100,000 documents leaving one revoked folder, on a busy machine:

| step | took | slowest revocation beside it |
| --- | --: | --: |
| The sync | 25 s | 0.08 s |
| The revoked user's searches, all full | 0.2 to 1 s | 0.01 s |
| One lift | 0.06 s | |
| Postponing an end that no departure has | 0.7 s | 0.7 s |
| Postponing one that all have | 4.4 s | 4.8 s |

So a postponement now reads only the departures that name its viewers, and rewrites at most 10,000 for a folder. Past that all stay closed and listed.
Marking the frozen record, as a lift does, would cost one write, but would also open what has left the folder.

With an end on each of those documents, the moves timed out. In process, three writes of 10,000 took 1.4, 11 and 33 s: each move looked into the old folder's index, past all of its deleted keys.
The index is now pruned once, when a request ends, and each takes 1.4 s. Postponing one document's end (1.1 s) and one lift (0.7 to 2.3 s) read all the frozen records, and now read only their holder's.

A user kept from 5,880 of 6,000 documents by departures got the same results, word scores, counts, facets and corrections as one kept out by walls. Cosine scores differed by up to 0.0003.
Release 0.3.1's `import`, `sync`, `export` and `lift` stop before writing once a departure is listed. Hiding the lines from them would be worse, since their export would then shed departures.
