# Which file is stale?

## The problem

At c850a07 a file's age was its modification time, and age only guarded pins and suspensions. An independent check synced
yesterday's export, and a membership, a clearance and an open folder came back. A plain `cp` of it also ended a pin and a
suspension. The specification defines a stale file, so the choices left were where to keep the history, and how to spare honest runs.

## Where the history is kept

| option | why not, or why |
| --- | --- |
| A pin on every row that a feed removes | Needs no digests, but every rehire would need an operator, and pins never shrink |
| A key for each digest, judged in the state machine | No bound on their number. But folders of documents need the same rule in the other store, and the importer needs the verdict before it plans. Not built |
| **One value for each source, in its note, replaced by compare-and-swap** | Chosen (5a30876, c8a0860). The rule is a pure package, `age`, which a naive twin checks |

A note holds 20,000 digests, under 640 KiB. Past that it remembers that it has forgotten, and every file without `--as-of` is stale.
The digest is the sum of the parsed rows' hashes, so order, separators, repeats and `#member` don't count. There is one for each
file and one for the whole load, since a stale file may come beside a fresh one, or be split in two.

A sync of 900,000 rows took 12.4 s against 11.2 at c850a07, and one with a single change 4.7 against 5.3. One run each, on a shared machine.

## Where I read the definition loosely

Word for word, it refuses honest runs: a file that never changes is dated before its neighbour of last night. So the last load's files
are never stale. And with two imports in turn, each replaces the other. So a stale import that would change nothing succeeds, and is not
recorded. Neither case can open anything that the source's current word doesn't.

A stale file is not recorded either. If it were, an export whose clock was wrong once would be refused on the next night too.

## What the work found

- A stale file with a *lower* clearance only closes, so it was applied. But whoever lowers a clearance agreed to its pin, and the next
  honest file then undid a person's lowering. A load in doubt no longer agrees to an older pin.
- A load with a misspelt wall may join a walled group that has no grants. A stale one must not, since the group may get grants later.
- I first let a misspelt sync replace the last file. Taking the typing error out again then gave a stale file.
- A sync that stalled after its verdict could grant after a later sync had finished. Its writes now name their export, and the store refuses them.
- Catch-up passed over the notes, so the backup's file was current again. It merges them now.

## Renames

Pins are stored by their object, and a rename looked only under the user's own key and at the index of walls. An index of pins by
subject would need a migration, and catch-up writes pins past any index. So a rename of a user or group reads the keys of all pins: about 20 ms for
200,000, in memory.

- A feed may learn the new name before the directory does. So a revocation also removes the grant if it is already there.
- A feed that drops the old name's rows seems to agree to the revocation. So no agreement is carried, and no deferred edit either.
- My first version spared grants made by hand at the new name. Renaming a user back then lifted a revocation.
- Carrying a lowered clearance as a fact would grant it to a namesake. Carrying only the pin would leave the user at 0, even once the
  feed agreed. So the pin holds the level as the most that a feed may give.

A replica can find the last release's entries in its log after an upgrade, so the new rules apply only to later entries. 7,200
random writes give the same bytes as at c850a07. The table's twin agreed with the store at its first run, so I broke four rules of
the store in turn, and it caught each.

## Picket's own export

An empty cluster can't tell a leaver from a typing error. Skipping the check for an empty cluster would skip it where most errors
are made. A sorted file proves nothing, as a short one is often sorted. A title line would break every reader of exports. So the
export has a `known` row for just those names, found by running the import's own check. That took it from 3.5 s to 4.0 at 900,000 rows.

## A replaced file that is cut short

The independent check cut the last line off yesterday's export. That gave it a new digest, and it restored a membership.

| option | why not, or why |
| --- | --- |
| A file that lacks the last row grants nothing | Every night on which the last person leaves and somebody joins would need an operator |
| Remember removed rows, and refuse a file that regains one and lacks the last row | It refuses an honest rehire on such a night. Not built |
| **Digests of each file's beginnings** | Chosen. It refuses little but files that are, row for row, a cut copy |

A digest for every row would outgrow the note, so they thin out away from a file's ends: about 120 for 900,000 rows. One existing
test loaded exactly such a beginning as an honest night. Nothing can tell the two apart, so it now says `--as-of`.

## What is left

- An old file that was never loaded, and has a new date, is the source's word. So is a copy that lacks a row before its end.
- A stalled `import` is stopped by a later sync, but not by a later import, since imports of one source may run side by side.
- Files that were replaced before the upgrade have no digests. The source's stored rows stand in for the last one, and their past for the others, unless a file had rows
  that store nothing, such as `suspended,false`.
