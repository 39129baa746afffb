# The review queue: one answer undoes what a question added

## The problem

The importer can't tell which file came from which, so it closes what it suspects. In 0.2.0 a wrong suspicion had no undo.
A guessed wall was listed as a deferred edit on its own key, so a person lifted it row by row. An inherited expiry or retraction
was not listed at all. Nothing recorded why, and nothing connected a wall to the copies that had passed it on. 27 of the 71 open
scripts were innocent files hidden this way. The exact rules that replace the guesses hide somewhat more (in the design's model, 18, 55, 1
and 600 files on four histories, against 18, 38, 1 and 467), so they are only bearable with an exact undo.

Exact means: after a release, everything is closed just as far as in the same history without that giver. Four things make that hard.
Two questions add the same wall. A person or a feed sets it since. The holder is renamed, or passes its text on. And the giver's old id is closed later.

## The rule

A restriction passes in hops, each sure or a question. A provisional one stores every path of hops by which it came.

> It stands while one path has no released hop. It is permanent once one path has no open question after its last kept hop.

A question is not a record. It is the view, by giver, of the paths in both stores. So no order of failures leaves something closed and
unlisted: an answer that reached one store leaves the other's part listed, and a repeat finishes it.

## Options

Only the chosen ones were built, so the others have reasons and no numbers.

| where a provisional fact lives | why not, or why |
| --- | --- |
| An undo log in the question: the old value of each key | Wrong as soon as anything else writes the key. Two questions on one wall can be released in either order, and one old value is then stale |
| One more source of the fact, beside feeds and `hand` | The decision table reads "has other sources" in many places. A feed that lacks its own wall would drop its claim since "another feed has it", and the release would then open what a missing row may never open |
| One question for each restriction, the first that brought it | A to B to C: C's wall must go when either pair is released. And a second giver's wall would go with the first's release, which is a leak |
| A graph of givers, searched at the release | The givers have changed by then. A wall that a person has lifted at B must stay at C |
| **An overlay** | The store loads and decides each slot as if nothing provisional existed, and only the keys that readers follow have both. The table is untouched, and a release works nothing out |

The overlay has one trap: code that reads a fact's key directly sees both. A file that leaves a walled folder keeps the wall unless its new folder has it, and the new
folder may have it only provisionally. Releasing the folder would then open the file. Those reads now ask for the slot's own value.

A withheld file was taken out of its folder, and lifting that put it in the *giver's* folder. That is the answer to "yes, it is the same file",
and the opposite of a release. Now its parent becomes walls-only, so it keeps its own folder's walls, and a release gives its grants back.

In the version store, expiry and marks pass in many places, some of them in a gateway's plan. A flag on the put would have had to go through each. Instead the store watches
what a command writes, and afterwards accounts for each restriction: it was there, a giver offered it over a link, or the command named it. What it can't
account for is permanent, so a way of passing that somebody adds later errs towards closed. A loader needs no new field. It asks, and then loads as before.

Questions keep hashes and no text. The alternative, a stored sentence, is a second copy that every retraction and purge would have to find. The cost is that a sentence can be
shown only while its holder serves it.

An answer covers its evidence, and not the pair. Releasing "A and B are unrelated" for ever would let A later lose a secret to B in silence.
The release of a copy doesn't cover the later loss of the same sentence either, since the person was shown an expiry and not the wall.

## What the twins found

One twin replays a history in plain maps, leaving out the released copies. The other replays it in a second version store that is never asked anything.
Fifteen tests of single cases passed at the first run, and missed all of these:

| failures | cause |
| --- | --- |
| 10 of 150 seeds, with the next | A kept link was still a guessed link, so what followed it later was listed as a guess, and a release of that lifted a level that a person had confirmed |
| 1 of 150, left after that | A leak. A level of 1 on an old id is forwarded as a person's, and so counted as that person lowering the new id's provisional 4 |
| 8 of 150 | After a person's own retraction, the chunks that were held with it stay held by position, so a release never served the giver's |

After those, 3,000 seeds of the first and 1,000 of the second pass. A third checks 1,500 seeds of a feed's syncs beneath an overlay against a store without one.
It matters because a sync sends only what differs from the rows that it can list: a hidden grant is shown as the feed's request, or a release would bring back one that the feed has ended.

A wrong guess: keeping a question at first only made its own hop sure, so that releasing an earlier one still removed the wall. That is the history without the giver. But the twin of
whole imports failed on it in 2 of 800 seeds, and rightly: a person had been shown the wall, and told that it was now permanent. A keep now confirms the whole path up to its hop.

That twin also found that two files which swap names in one put each saw the other's restriction as unexplained, and so made it permanent and unlisted (1 of 800 seeds).
A command with such a cycle is now accounted for in rounds. At 3,000 seeds it found a leak: a file moved for certain between two ids that had an open question about an earlier sentence,
and the release lifted the expiry that came with it. A question now covers only the links up to the version that it was asked for.
Then it found the worst: where links form a cycle, a document's own new marks came round to it as a giver's, so a release deleted a person's retraction. Marks made of a document's own text are now never a giver's.

Reading found two more. Releasing a renamed holder by its new id left the retraction on the old one, from which the next import would have taken it again.
And a catch-up copies every record that it doesn't know, so it would have called a restriction provisional that the other history had kept. Records that differ are now dropped, which makes them permanent.

## What it costs

On four shared cores, in memory, three runs of `go test ./internal/gateway/write/questions -bench .`:

| | runs |
| --- | --- |
| Listing 20,000 held documents | 125, 74, 148 ms |
| Releasing one of them | 82, 58, 41 ms |
| Loading 1,000 new documents, nothing ever asked | 12, 10, 10 ms |
| The same once anything has been asked | 10, 24, 26 ms |

The machine was busy, so the last row says only that the account may double the store's share of a put. Every answer reads the whole queue, in the gateway and not in a store's log. An index by
hop would spare that, and would multiply the keys by the hops in each path. Each gateway also reads the queue once a minute.

Paths multiply: thirteen files that each take text from all before have 2,048. Past [a bound](neglected-queue.md), each is cut to its last question. The restriction then outlasts the release of an earlier one, and stays listed.

## What is not exact

- Retracted and held-back text is never stored, so a release serves it only with the next import.
- The marks that are made of a document's own text belong to all of its retractions together. If it has one of its own and a question retracted all of it, they stay.
- A record of each asked pair stays for good, with its hashes, also if it never restricted anything.
- `picket lift` ends one restriction of one holder, and not what has passed on from it. It is a view of the same overlay.
- Copies that are guessed and not provisional still work, for 0.2.0's programs and for old log entries. They are listed from their pins, without a giver.
