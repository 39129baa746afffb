# A feed's move

The first two choices, which compared texts, have been [replaced](feeds-declare-moves.md). The other two stand, but a new `moved_at` now says that text has come.

`moved_from` leaves the old id in service, and may name a new id that is in service too.

## Which dates follow it

A date on the old id may be meant for the document that moved, or for a newcomer.

| option | why not, or why |
| --- | --- |
| The digest of the whole document | A new title or a plain put cut the link |
| The gateway compares the chunks with the stored ones | It needs a shard, and the store forgot the answer by the next night |
| Move the link whenever the words are the same | Purges follow links, and two documents may differ only in their metadata |
| A likeness of sketches | Two claims on one form are alike, so a newcomer would expire the other |
| A digest of the words in each record, and those that moved in the link | Notes and edits each needed a case of their own, and a put with both fell between them |
| A sketch that shows whether the old names and numbers are all still there | A claim that only adds a name in a form's blank would expire the other |
| **A put is of the moved document if its text, less a note, is an edit of one that the link knows** | One test for every put, with a date or without |

Likeness counts only between texts with the same names and numbers (`internal/text/wording`). An old id where those have changed, beyond a note
at its ends, is [taken for a newcomer](bugs/expiry-of-old-id-with-other-name-misses-new-id.md). `SetExpiry` on it reaches both.

A repeated date is news only if another document has had a date at the old id in between. The link records that. I first inferred it
from the record's text, and any text that wasn't recognised then expired a renewal.

## Which text it means

If a load also replaces the old id, the new id may have the text from before or after that.

| option | why not, or why |
| --- | --- |
| Always the stored one | In a chain, the last id sheds all that the first had |
| Always the new one | In a shift, one expired document would expire all that follow it |
| Order the batches in the importer only | Programs load through the API too |
| **The new one, unless the old id's text has left it and is what the new id has** | It closes where it can't tell. Importer and gateway share `internal/succession` |

A move that was named before passes on more only if the new id gains text of the old id's own givers. Otherwise a footer that
is added to all documents would run down every old shift. A shift in a feed's very first load can't be told from a chain.
New figures in every sentence are no move either, if [the other words stay at their ids](bugs/repeated-shift-spreads-wall-night-by-night.md).

## Which walls leave with a shifted text

| option | why not, or why |
| --- | --- |
| Send the copies in reverse order | A swap has no such order, and a repeat spreads each wall by one more id |
| Read every old id before the request | The same at each repeat, and at the end of each batch |
| Carry nothing at a repeat | A wall that goes up while the import runs is lost |
| **Note what each slot was before the newcomer's copy** | Order, batches and repeats don't matter. Any other closing of the slot binds both texts |

## Who may read the new id

| option | why not, or why |
| --- | --- |
| Let every placement yield at a reused id | It misses viewers, and swaps, where no id is ever vacant |
| Compare as each copy is applied | In a swap the second copy sees what the first has closed |
| **Note the old ids' readers before the request, and close the others after it** | One rule for merges, reuse and swaps |

It applies when a move is first named, since a feed may name it every night, long after another document has the old id. It applies
again whenever the new id gains text that the old one has. Going by any change to either would close a document each time it was edited.

Leaving out every old id without rows was wrong: text that nobody could read was opened. Only one that has lost its rows is left out,
since a feed that syncs before it imports would otherwise need an operator for each merge.
