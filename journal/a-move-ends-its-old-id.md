# A move ends its old id

## The problem

Up to release 0.3.1 a feed's `moved_from` left the old id in service. It was judged by its *present ids*, and Picket worked out from times and
digests whether a later line under it was a replay, the rest of a split or a newcomer. Each answer depended on what had arrived so far.
Nine open scripts showed it: a late swap left an old id unwalled, a late newcomer stayed hidden or walled a merged document, a shared footer hid
the rest of a split, and thousands of closed old ids in the index made searches slow. Half of the release's new bugs had come from mending such cases.

## The rule

It is in `internal/schema/feedmoves`, and [the manual](../docs/reference/feeds.md#old-ids) has it in full.

1. A move ends its old id, whatever becomes of the line's text. The id serves again only by a line that proves itself newer.
2. What closes an ended id closes every id that its text went to. Nothing passes backwards, or from an id in service.

A move now only closes, so its order matters no more than a retraction's. The price is that swaps, shifts and reuse are refused as `ID_ENDED`.
In a model of 2,000 histories of ten nights, honest feeds met no refusal, and 96% of those that reuse ids did.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where "ended" is stored | Three fields of the id's version record: `left_at`, `line_at` and `stays`. An id that never had text gets a placeholder | A marker under another key, or a scan of the moves. Every put would pay a second read, and backups and catch-ups would need another kind of record |
| Where moves are stored | The records of 0.3.1, with two more fields | New records. The migration would rewrite every move, and old backups would need a second reader |
| A move and its text | One command. Its moves apply first, and stand if a put is refused | Two commands. A put could come between them, and every rename would take two rounds |
| A move beyond the importer's batch | A first pass sends all moves without text (`only_moves`) | Sorting lines so that givers load last, as 0.3.1 did. A swap has no such order, and a kill between batches left an old id served |
| Rule 2 in the permission store | Each link has its times (`Times1/`). A link from an id that stays is *past*: the id's own walls don't follow it, but those of its earlier ids do | Deleting the link when the id returns. A wall on the id before it would no longer reach the part |
| A line that names an id which had already moved | Kept: its document also gets the restrictions of where that id went | Dropping it, as the model does. A wall on the id in between would be shed |

The permission store is written first, so a kill between the stores leaves the new id closed and the old one as it was.

## Where the code departs from the model

The model has no expiry, holds, chunks or folders.

- **An outdated line's expiry** was to be skipped. But if that line brings a new move, its date may be the only one that the text ever gets. So it binds the ids that
  the move leads to, unless their source has set another. That ends the bug in which a late night undid a feed's postponement.
- **A refused line's expiry** counts if it has no `moved_at` and is earlier, since a second feed may know only the old id. A dated newcomer's is another document's.
- **One comparison is left,** of the line's digest with the stored one. It only chooses between "skipped" and "refused", so a night's plain replay exits with 0. It never serves anything.
- **Chunks of an ended id** can't be looked up, since its text is erased. Their retraction goes to the later ids with the same digest, and is otherwise refused with those ids' names.

## What the twin found

`feed_twin_test.go` in the importer runs honest, late, replayed and reusing feeds against real stores, with walls, expiry, holds and retractions. A judge tracks where each text truly is.
It last passed with 500 honest seeds, 500 in other orders and 2,500 late or reusing ones. These guesses of mine were wrong:

| I assumed | what happened | now |
| --- | --- | --- |
| A late line that brings an id's own document back can mark the stored version as staying | **A leak,** at seed 380 of 1,000. The stored version was a later plain line, which had proved nothing | Only the line that made the stored version can prove it (`Graph.Returns`) |
| A new id may wait for its old id's folder along any link | Along a past link it waited for another document's row, and stayed hidden | Past links are skipped |
| A rename back is harmless | If `sync` ran before `import`, the id's own row looked like a move of an old id, and the document was withheld | An id whose rows a feed has dropped is marked (`Dropped1/`), and takes nothing from the comparison. See the second reading |
| The same for a merge | With a wall on the giver, and its rows gone, the host lost every reader | The same mark |
| A link that a later edit weakens is a guess | Honest nights put questions in the queue | What follows a feed's moves is no guess |

The default run has too few seeds to have found the first. It has a test of its own.

## The migration

`finalize` ends old ids by the declared moves, since a release may have deleted the links. An id with no text but what its moves took is withdrawn. One that was reused, or that named itself, stays
in service. The rest keep their text, unserved, and are listed.

[A script](a-move-ends-its-old-id.compare.py) loads 40 random feeds with an earlier release, and compares what each user reads before the upgrade, during it, after it, and after a restore of the old backup.

| written by | ids | pairs of a user and an id: before | during | after, and restored | gained | present ids that lost |
| --- | --: | --: | --: | --: | --: | --- |
| 0.3.1 | 325 | 509 | 296 | 296 | 0 | 0 |
| 0.3.0 | 325 | 536 | 536 | 278 | 0 | 10, all listed. The feed's next file served them |
| 0.2.0, which has no `moved_at` | 343 | 562 | 247 | 247 | 0 | 15, all listed. Their lines need a time, or an answer |

Release 0.3.0 didn't mark old ids, so they are served as before until the protocol is raised. A store of 0.2.0 raises itself as it starts. The logs of 0.1.2 and later are converted in `internal/store/ended_ids_test.go`.

On other seeds, my first test for "no text of its own" listed 68 of 0.3.1's 334 ids. Most had only ever had their first line, from before the move. Counting those as sure left 9.
What stays unknown is a rest of a split that 0.3.0 or earlier loaded without its own id: it looks the same as an old id that a stale feed has edited. It is hidden and listed, and its dated line serves it.

## What it removed, and what it didn't

Old ids have left the index and the mirror's checks. With thousands of them closed, a search takes 0.01 s. The code that judged by present ids stays in the version store as `*_protocol7.go`, since old log entries must replay.

Three things were meant to go and didn't. `feedmoves` was rewritten, since the importer, the gateway and the store still need one rule. The mirror's `old_ids.go` lists the migration's unsure ids.
The queue's `old_ids.go` copies restrictions when one of them is released.

## What a second reading found

Each of these but the last was a leak, and has a test that failed before its mending.

| what happened | now | rejected |
| --- | --- | --- |
| The permission store heard that an id stays before the rest's text was stored. After a kill, a wall on the ended id missed the part | A copy only says `will_stay`. `stays` follows the documents, is read from the stored record, and is sent again by each repeat | Saying nothing beforehand. The part then followed the rest to its new folder, so the feed's own parent alone skips such a link |
| The mark `Dropped1/` let a private document merge into one with other viewers, once a sync had dropped its grants. So did a cut file, for direct viewers | The mark holds the dropped grants. If the old id is private or the sync was in doubt, the new id is compared with those | Always comparing. A rename back that also changes folders would need an operator |
| A late line's expiry was skipped wherever its source had set a date, also one from before that line | A record says which line last named its expiry (`expiry_line_at`), and the late date stops there | Comparing with the old id's date, which misses a host's own earlier one |
| A chunk that was retracted through an ended id was served under it, or a late part, until the fingerprints were stored. Ended ids in between never learned of it | All ended ids on the way learn it, and vouch for no text while they wait | |
| After a sync in doubt a rename back was withheld, since the old id had no readers to compare | The same dropped grants | |

The comparison script also passed with feeds that begin late, send whole files, and have retractions and expiries: 45 feeds each, of 0.3.1 with and without times, and of 0.3.0.

## What is left

- After a kill between a rest's text and its `stays`, what closes the rest closes the part too, until the load is repeated.
- While syncs are in doubt, a rename back that also gains readers is withheld and listed, if its sync comes first.
- Nothing protects text whose move hasn't been declared yet.
