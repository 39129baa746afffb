# Links between versions

The version store followed a file by its ids, which are used again. Now a link joins the last version of one id to the first of
another, and has a kind (`store/versions/links.go`). One walk serves retractions, expiries, holds and purges (`places.go`).

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| A link's key | Both ids and both version numbers, under each id | One record for a pair, as in 0.1.2. A pair recurs, in any rotation of names |
| Where a file's versions end | The put that refills an id decides, from the two sketches | A record for each deletion, with everything beyond it a guess. A retraction would then close each unrelated file that takes the name |
| The first version at the new id | A withdrawal's link is awaited, and the put that names the giver confirms it | Taking other text at the new id for "not there yet". A client that puts first and withdraws second would lose its retractions |
| Copies | They get the holds of the moment. Later acts follow only once the text has left the original | Following always. No letter could be purged while its template is in service |
| Moves of earlier releases | A command converts those of each id that it reads, and an upgrade step does the rest. A raw write of one restarts that step. Only a purge waits | Converting inside raw writes, which depends on the order of a restore's batches |
| Expiry of a vacant id | Refused with the present ids, as before | Applying it. A later date would have to be refused anyway |

## What the twin found

`places_twin_test.go` renames, rotates, splits, merges, copies and deletes files among eight names, and tries each act on each id.

- A put confirmed every awaited link from its giver, so it moved an earlier file's arrival. Only the newest is confirmed.
- A split looked like a copy when the new id's previous file had the same sentences. A transfer's own sentences now count first.
- A record of 0.1.2 may stand for several moves between two ids. Conversion adds guessed links for the other files that it might mean.

## What the twin missed

Its unrelated files shared no sentence, none was saved over another, each split took one night, and it had no feeds. It also allowed a
purge every version of the purged id. It now has all of those, and `feed_twin_test.go` renumbers claims. They found three more faults:

- A doubted link from a feed's id hid the end of the stay before it.
- A link from a giver's present version, beside the one from its cut, cost it kept versions that never had the text.
- A transfer between two ids was taken to describe a later copy between the same two.

With 3,000 seeds it found a fourth: a long deleted file was compared with its successor by a sample of 24 sentences, so one with only a few of
them counted as unrelated. The cut that a deletion records is now compared too, and the twin's deletions record one, as an import's do.

Putting a feed's refilled ids last was rejected: the new document's readers would see the old one meanwhile. So was retracting the whole
of a document that took a small part, even where it can't be read: a shard's pause would then erase its own text.

## Limits

- 0.1.2 recorded no deletions, no transfers' versions and no feed's `moved_from`. Its links are guesses unless both ids still have the
  same text, so a retraction may close a file that took a deleted one's name before the upgrade. Feeds' links return with their next load.
- A transfer of 0.1.2 doesn't say which of an id's files gave it. Closing for all would close each year's archive for a retraction of another
  year's, so a retraction asks. Its `--also` finds only chunks with one of the 256 sentences that 0.1.2 kept of each. A split that took two nights left no transfer.
- A merged file's retraction closes its whole host, as before.
- Where a purge is refused for a guess that is wrong, the only way on is to retract the named document and reinstate it afterwards, which loses its kept versions.
- A retraction follows guesses, and a purge erases what is retracted. So retracting an old id and then purging it passes those refusals.
- A feed that gives an id to another document, without having moved the first, can't be told from one that edits it.
