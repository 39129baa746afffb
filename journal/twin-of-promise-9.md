# A twin for promise 9

Up to 0.2.0 the importer was held by examples, each of one history, and a fix of one broke another. The twin replaces the question "is this example right?" with "does any history break the promise?".

## What it is

`internal/ingest/importer/twin*_test.go` works on a real folder and imports it into both real stores, in one process. It was written from the contract and the design, before the rules existed, and shares no code with them.
A day has one to four of 17 acts, among them swaps, roll-overs, splits, restored editions, pictures and renamed folders, each by `mv` or by copy and delete. People place walls, levels, expiries, retractions, holds and revocations.
A third of the imports are cut off at some write, which may or may not have been made, and half of those aren't repeated until the disk has changed again. In every second history nobody answers a question until the end.

| when | it requires |
| --- | --- |
| after each write | the four cases, for every id that has been put; and that nothing that was ever due has lapsed |
| after each whole import | a question for every closure that rule 1 can't explain |
| after each answer | no change to a file that the question doesn't list, and nothing certain lifted |
| at the end | that releasing everything leaves only what is certain, and that an unchanged import asks nothing more |

0.2.0 fails 25 of its first 40 histories.

## Options

| option | verdict |
| --- | --- |
| A second importer, with the same decisions, compared for equality | Not built. The contract lets Picket close more, so equality would freeze one implementation and share its blind spots |
| Replay each history without the giver, and compare with the release | Not built here: taking a file out changes every later act. The queue's own twins do that for the stores, where the acts are abstract |
| Two bounds: what must be closed, and what may be closed without a question | Chosen. A giver's restrictions are read from the cluster, so provisional ones must pass on too, and each night is checked by itself |

## What it found

All of these were in the new rules or the queue, and passed their authors' examples.

- When two files swapped names, a wall that followed exactly was listed as a guess, and a release lifted it.
- A question outlasted its release when ids rotated.
- An interrupted import lost rule 3, or a swap's traces, if the disk changed before the next. Its temporary walls then stayed for good.
- A hold didn't follow a copy of a sentence that a file with fewer readers also had.
- A kept restriction went with the release of an earlier question.
- A giver that was wholly retracted passed on no expiry.

## Where the twin was wrong

About half of its early reports were its own faults. Each was a place where the contract's words allow two readings, so they are worth knowing.

- It took every move by inode or text for certain. Only a move with one leaver and one newcomer, in an import that isn't interrupted, has to be; otherwise Picket may ask.
- It had a renamed file inherit from an exact copy that had stood beside it, and a successor from whatever had once lost its predecessor's sentences.
- It let `--keep` confirm all of a file's restrictions, and not only that question's.
- It didn't know that a person can retract a chunk that is only held back, or release a file that has never been loaded.

Long histories are nearly unreadable. Hundreds of seeds with `PICKET_TWIN_NIGHTS=4`, and reading the shortest failure, did the work of a shrinker.

## Where it stands

With 15 nights, seeds 0 to 1,999 pass, and three of the next thousand fail. In 2416 and 2507 something is closed that no question lists; [the first](traces.md) is understood, and the second isn't.
In 2957 a file drops a sentence for which it was released, and regains it. Picket applies the earlier release, and the twin asks for the retraction again, probably wrongly.

## What it leaves out

Feeds, which have twins of their own; `--by-path`; stock; several roots and hosts; damaged files; the viewers of an old edition; and a picture that moves right after an interrupted import.
