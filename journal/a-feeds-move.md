# A feed's move

`moved_from` leaves the old id in service, and may name a new id that is in service too.

## Which dates follow it

A date on the old id may be meant for the document that moved, or for a newcomer.

| option | why not, or why |
| --- | --- |
| The digest of the whole document | A new title or a plain put cut the link |
| The gateway compares the chunks with the stored ones | It needs a shard, and the store forgot the answer by the next night |
| Move the link whenever the words are the same | Purges follow links, and two documents may differ only in their metadata |
| A likeness of sketches | Two claims on one form are alike, so a newcomer would expire the other |
| **A digest of the words in each record, and those that moved in the link** | It works for any write, in any order |

Likeness counts only between texts with the same names and numbers (`internal/wording`). An old id where those have changed, beyond a note
at either end, is taken for a newcomer. `SetExpiry` on it reaches both.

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
