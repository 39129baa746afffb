# A cluster on hold takes every restriction

## The problem

The manual's recovery repeats the gap's restrictions, and then runs the latest loads. What was loaded in the gap doesn't exist until then. So `picket retract` answered
"no such document", which reads as nothing to do, the load brought the letter, and the release served it. Walls, suspensions, expiries, holds and purges failed alike, and `retract --folder` was refused as a read.

## Options

These were decided by argument.

| option | why not |
| --- | --- |
| Turn the manual's steps round | A revocation on a folder that a text has left doesn't count, so loads first would shed the revocations that came before a move. And no order suits a person who does the steps in turns |
| A retracted record for the unknown id | The load would skip the file, so the cluster would never learn its sentences, bytes or inode. A rename or a quotation would shed the retraction. Holds, purges and folders need other records again |
| A file of command lines in the cluster's directory | It misses the API, and a release from another operator's directory |
| **Note the restriction in the version store, and repeat it at the release** | Chosen. Nothing is served until then, and the repeat is the ordinary write, with its marks, receipts and forwarding |

Permissions need no document, so they are written at once, with the unknown name. The release waits until a load or a grant has named it too.

## What the release does

It repeats holds first, then expiries, retractions and purges. It fails while a note reaches nothing: the id may be misspelt, the load forgotten, or the file renamed. `--drop-unmatched` gives those up.
A retraction of chunks in a lost version never matches, since new versions have other numbers and nothing says that a load has brought the same text.
I first meant to count it as settled by any later retraction of that document. But a retraction from the restored version would have settled it too, before the load brought the lost one.

## Wrong guesses

- I asked the gate whether the cluster was on hold, with a second's patience, so that a silent store would delay no refusal. On a busy machine that would have brought the old answer back. Each store is now asked for its own keys, and the other only in a restored cluster.
- The gateway first tried a permission twice, and the second attempt got the first one's refusal: the store remembers refusals by their request ids.
- A retraction by metadata that had worked at once held up the release, since a retracted document has no metadata to match. The note now says that it has matched.
- I let every command exit with 0 on the reason `NOTED`. An import that stops at such a refusal would have looked complete. Only the four commands do.

## What a second reader broke

A model that tested the first version found ten bugs in a quarter of an hour. Each has a test.

| bug | mend |
| --- | --- |
| A wall on a name that no load brought, such as a misspelling or a file renamed in the gap, passed with one line of warning. Release 0.4.0 had refused it | The store takes the unknown name itself and marks it unproven. That removed the gateway's second attempt and its guess at misspellings |
| A release that was refused had already deleted the notes of folders | Notes stay until the hold is lifted |
| A restriction that was noted during a release was never applied | The release first sets a key, under which nothing is noted |
| A noted hold kept nothing until the release, so a second load erased the version | A put on hold applies it before it is acknowledged |
| An expiry equal to the feed's was skipped, and so never became the person's | The earlier of the two dates is always written |
| A repeated lowering of a joiner's clearance was a raise here, and made no pin. A repeated removal from a group kept no wall | On hold they are taken as if the store had had the row |
| A note undid a later reinstatement | A restriction that is applied settles the notes of its kind and document |
| A note counted as a write, so a catch-up brought no documents | It counts as a setting |
| The last release's command lifted the hold and knew no notes | Nothing is noted before `finalize`, and the refusal says to repeat it after the loads |
| A suspension under a name that SCIM gave in the gap reached nobody, since a hold refuses SCIM's renames | The release now waits for the name. The rename is still refused |

A third reader found four more. Each came from waiting for the release while loads went on, so a put on hold now repeats all the notes of its documents, under their old ids too, and not only holds.
A load had quoted a sentence whose retraction was only noted, a renamed document had escaped its hold, and a file had left a noted folder. No gateway can repeat a folder's retraction, so the release names such files.
The fourth was a release that died just after it lifted the hold, and left notes for a later one.

Left: a group or a thing that is taken out of another keeps only the walls that this cluster has at that time. A folder that is renamed in the gap is noticed by one document that its retraction had matched.

## Cost

A cluster that serves pays one lookup for each write of permissions, one read of its store for each refusal of an unknown document, and `retract --folder` lists one page more. A release makes one write for each note.
