# A late catch-up repeats each cluster's moves on the other

## The problem

A list of restrictions repeated none of a feed's moves. It imitated what they would have done, in four files: copies of a new id's walls on the old id, records by which reads judged one id by another,
digests of outdated lines, and walls for whatever had left a folder here. Each covered some orders of a feed's repeated nights. Three scripts showed others: the rest of a split was served past the wall of a later merge,
and walls reached documents that had only shared an id.

## The rule

A move now only closes, and may come in any order. So each cluster's moves are made on the other's state, without their text, and this cluster then takes all that closes either.

| whose moves | how |
| --- | --- |
| The old cluster's | A line of the list for each, applied as a load applies it. The records' lines then bring the proof of each id's newest line |
| Ours, on its permissions | On a shadow: its records in memory, under the real state machine. The walls, limits, departures and leavers that result are listed |
| Ours, on its documents | Directly: its retractions, expiries and holds of an id are listed for each id that our moves lead to |

## Options for our moves

| option | verdict |
| --- | --- |
| Keep walking the folders in the lister | That is a second copy of the store's rules for moves, and would have needed a third for departures |
| A transaction that reads our store key by key | One round trip for each read of the state machine |
| Run on the old disks | An archive has no state to run on |
| **Load a shadow** | Chosen. It costs a scan and the permissions' size in memory, twice, and only if something has moved or departed |

The second shadow is of the backup. Without it, the list would bring back every kept wall that a person had lifted here, and undo each move by hand that was meant to shed one.
A version store's shadow was not worth it: what passes along a move there is three fields.

## What the model didn't have

- **Order within the list.** The model sets walls on ids directly. The store forwards them, so a wall on the rest of a split reached the part if it came before the move. Those lines now follow the moves, and a line that says that the id stays.
- **Rows that a feed dropped.** A list revokes as a person does. For an ended id that would pin the same viewer on the new id, so such a row is removed as its feed would.
- **Moves that differ.** If an id had ended there when a feed sent it elsewhere here, nothing joins the two new ids. I first wrote a `check` line for that. An existing test wanted a later wall under the lost id to arrive, so the lost id ends too, by a move to ours.
- **Lists of release 0.3.1** have records that had reads judge an old id by a new one. Nothing reads those now, so each becomes the move itself.

A parent that moved here needs no `check` line any more. Files and users keep theirs, since nothing says all the places that they went to.

An archive is read in rounds. A shadow of only the last round's changes is no state that the old cluster ever had, so each round reads again from the first that was listed.

## The twin

`internal/backup/twin_test.go` ports the design's fuzzer and judge to the real importer, planner and state machines. It adds expiry, holds, retracted chunks, and commands that are killed between two writes.

| histories | how many | leaks | innocents hidden |
| --- | --: | --: | --: |
| Honest | 100 | 0 | 0.3% |
| Without a revocation or an end, and killed | 100 | 0 | 0 |
| Killed | 100 | 0 | 1.0% |
| Late and repeated | 100 | 0 | 1.8% |
| Cut files | 100 | 0 | 2.8% |
| Lost nights, late catch-up | 150 | 0 | 6.2% |
| Restored to a time | 120 | 0 | 22% |
| Swaps, shifts and reuse | 100 | 0 | 28% |
| All at once | 100 | 0 | 61% |

A catch-up hides more than the model's 0.9%, since a list revokes whatever a feed dropped, and a restore to a time keeps every restriction that ever stood. In the 14 lost histories that I read, `picket lift` listed a cause.
Without the old cluster's moves, ours on its permissions, or ours on its documents, 3, 2 and 1 of 60 histories leak. At first it did not notice when the old cluster's own departures were left out:
those matter only if a thing has passed through a folder in the lost nights, and the losses were short. With all but two nights lost, 2 of 24 histories leak without them.

What it found:

- A document that returned to its first id was withheld, if its rows were synced before its line. That is mended.
- I had left repeated moves pending, so that the feed's own repeat would copy once more. That passed the later walls of a split's rest to its part, and took the adopted record for another document's. Settling them took 10.4% to 6.2%.
- A merge's host was withheld if the other id's row was dropped first: 3 of 200 honest histories. That is mended. One in 300 still hides an innocent, after a sync in doubt, and it is listed.
- Its first flags were the judge's. The model gives the rest of a split a departure too, and the store rightly doesn't, since the rest has not moved.

A backup of 0.3.0 lacks its moves altogether, and has [a rule of its own](an-old-backups-things-are-untraced.md).
