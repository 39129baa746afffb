# A move takes effect at one point

## The problem

A move is written to two stores. Release 0.4.0 copied the old id's restrictions in the permission store, staged the text, and then ended the old id in the
version store. Six scripts showed what fell between: a wall on the old folder during a slow put was shed; after a failed put the permission store took its copy
for the move, and ignored the repeat; and a put that never happened left its grant on the new id.

## The rule

1. A move takes effect when the version store records it. That comes before its text is embedded or staged.
2. It then *owes a copy*. The new id takes no text until the restrictions have been copied after that record, and the store enforces that for every put.
   The copy is made *afresh*: the permission store forgets earlier ones.
3. Before the record only ids in service get a copy, since a late move's text is there already. Such a copy never grants.

| option | why not |
| --- | --- |
| Copy, end, copy again, with nothing stored about it | The first plan. A gateway that dies after the end leaves only the early copy, and the next night's plain line sheds whatever came between. The early copy also needs a form that grants nothing, and a link that carries no parent |
| No copy before the record at all | A late move would be recorded, and its served new id left open, if the gateway died then |
| One commit, with a temporary wall on the new id until a later copy | It keeps a put all-or-nothing, but hides a merge's host for good after a crash, and the importer would need the other way too |
| The permission store forwards a folder's restrictions to all that is in transit below it | One wall would cost a write for each document of a large load, in the applying thread |
| Stage first, and then end, copy and commit | A failed staging would leave nothing. But the move would be lost with its text, and a feed that names it only once would then load the text bare |

## What I had wrong

- **"The second plan can simply read the records again."** The record ends the old id, the index erases its text, and the new id inherits its debts. Three
  old tests then held back innocent chunks, since nothing was left to compare with. So a line that makes a version keeps its first plan, if only the
  record has written what that read (`stillHolds`).
- **"The record is invisible to the put."** It writes the rest of a split, a host and a placeholder, so the put was late for itself, and finally so with
  `based_on`. A record now says what was written before its moves, and a load's line goes by that.
- **"The importer has paid once it has copied after the end."** The twin cut it off there. Its first copy has no folder's walls, since the new id isn't
  placed yet. Release 0.4.0 leaked in the same way. I then had it pay in a pass of its own, after that copy. A tester found that a grant on a merge's host between
  that pass and a failed put was never compared. So the debt ends only with the text, in an import as in a put.
- **"An ended id's text is somewhere."** Between the record and the text it is nowhere, and `retract --folder` passed over it. That command now takes such an id.
  A late split also ended its newer rest, since the line that proves the rest came only with the second command. The record now has that proof.
- **"Two reads a moment apart agree."** A plan read the moves, and then the records. If a repeat of the request committed between them, the new id seemed a host,
  and the copy closed it: 471 of 1,172 overlapping repeats, against 88 of 1,568 in 0.4.0. A plan with due moves now reads them again last.
- **"Files need the same order."** I put the files that lose a sentence before those that gain it, with a copy between. An import that was cut off there then
  found the sentence lost, and no longer open, and gave its taker a stranger's provisional wall (seed 7 of the twin of sentences). I undid that: see below.

## The twin

`feed_steps_twin_test.go` and `file_steps_twin_test.go` in the importer put a person's restriction before each write of a move, and cut the move off at each later one.
The feed then repeats it, or sends only the text. They cover renames, splits, chains and two merges, by a put and by an import, with seven restrictions.
Before the change 48 of those 70 combinations leaked.

## Cost

One machine, three cores, 20,000 documents in a folder with a revocation, two runs of each, with another key's revocations beside them:

| | 0.4.0 | now |
| --- | --- | --- |
| Plain loads, 1,000 a request | 1.2 to 1.3 s | 1.2 to 1.4 s |
| Moves by `PutDocuments`, 1,000 a request | 14 to 16 s | 15 to 16 s |
| Moves by `import` | 25 to 27 s | 20 to 24 s |
| One move a request | 17 to 20 ms | 27 to 34 ms |
| The revocations' median, and their worst | 13 and 509 ms | 13 and 353 ms |

A move that fails after its record leaves the text unserved until it is sent again, where the old id used to go on serving. The rest of a split is unserved while it is staged.
A new id that inherits an expiry or a retraction begins at version 2, as it did in an import.

## What is left

- A sentence that moves between two files leaves one and enters the other in one put. What closed its old folder during the import reaches it only with the
  copy that follows the puts, and not at all if the import is killed between the two.
- A late move whose new id is served already has only the early copy, if its request dies just after the record. The next put of that id makes the other.
- Until protocol 9 is in force, moves take the old order.
