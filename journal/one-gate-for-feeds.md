# One gate for every change by a feed

**Problem.** Seven bugs had one shape: a late or repeated line undid a later one. A put compared `source_version` in the store, a deletion did so in the importer, a line without text compared nothing,
and only a sync looked at its file's date, and then refused all of itself. No record said which feed had written a version, or when.

**Decision.** An id's record has the last word of each source: whether it has the stored version, and the date of the file. Each source has the date of its last full export. Package `feedgate` decides from those.
The store applies it to puts and to rows without text, and the gateway asks it first only to report outcomes and to stage nothing in vain. The importer just dates its lines.

| option | why not |
| --- | --- |
| Refuse a stale file whole | A batch that overtakes the night's export fails an honest night, and a late batch for other ids loses its edits |
| Date every line that a load confirms | An unchanged sync would rewrite every record. The export's one date does the same work |
| Date no confirmed line | Monday says A, Wednesday says A, and Tuesday's B comes late and wins. So a batch does date its unchanged lines |
| Compare dates across sources | An archive's export from last week would be outdated by any write of the claims system |
| Let any put take a document from its feed | A system that puts by day through the API, and syncs by night, would never withdraw a row that it edited and deleted in one day. Only a named source takes one |
| Keep the words under keys of their own | A second read for each line. In the record they are left out of what mirrors get, as fingerprints are |

**Repeated exports.** A pipe is dated now, so only its rows can give it away. But a table that gains a row and loses it repeats an export honestly. So a repeat withdraws as of today, and brings text only as of its earlier date.
If nothing was held back, it becomes the source's last word. If something was, its withdrawals stay tentative, and the current export undoes them.
One honest night can't be told from a replay: text returns, and no other row has changed since that text was last exported. It is held back and listed, as promise 9 asks. A higher `source_version` passes.

**What no rule can do.** The exports A, A+x, A, A+x are a row that was added and deleted, and then a replay. They are also a row that was added, a replay, and the true export. Without dates or versions the bytes are the same.
To serve x leaks a deleted row in the first story, and to hold it hides a true one in the second. Picket holds it, names it each night with exit 1, and `--as-of now` serves it.

A line that names a file is hashed without the file's text. Otherwise one edited attachment would disguise an old export, and a night with an unmounted disk would make the next a repeat.

Batches are not remembered in that way: one row that is edited and edited back makes two equal batches. Only the copy of a batch that would bring back a row which an export has dropped is held back.

**What the twin found.** At first a repeat was judged only by each record's date. An export that had come late, and so had never been applied, then passed under a new date for the ids that had no later word.
Now a repeat that another export has followed brings no text at all, unless its lines name files.

**Wrong guess.** "A higher `source_version` always wins" brought back a deleted row: the late batch had version 2, the store version 1, and the export that lacked the row had no version at all. Absence goes by date alone.

**After a restore** the export that is loaded last may be the older, and a pipe's date hides that. The old cluster's list of exports tells, since each word has the hash of its load's rows.

**A second wrong guess.** "A source withdraws no version that another has" let a one-off migration keep every deleted row in service. Only a source that came later may keep one.

**Old ids.** A move with version 2, and then its old id's deletion with version 3 in another batch, is a renumbering that was cut in two. It is also a deletion by a system that knows only the old id.
The lines are the same. To serve the document leaks in the second story, so Picket retracts it, names it, and `--reinstate` serves it.

**Cost.** 100,000 short rows, one node of each kind on three cores of a busy machine, two runs each, in seconds:

| | before | after |
| --- | --: | --: |
| First sync | 4.1, 4.7 | 4.6, 4.2 |
| Unchanged sync | 3.7, 4.0 | 3.8, 3.3 |
| 1% edited and 1% gone | 3.6, 3.7 | 4.0, 3.3 |
| Unchanged `import` under a new date | 5.2, 5.2 | 7.0, 5.4 |

The last rewrites each record, at 4.1 to 5.0 s of the store's CPU against 3.1 to 3.3, and adds as much to its history. A full file is better given to `sync`.
The slowest write of permissions beside any of these took 55 ms, before and after. A word adds 35 to 70 bytes to a stored record, and none to a gateway's or an index node's.
An id that has only a line without text gets a placeholder there, unless that line is an export's and has no `source_version`.
