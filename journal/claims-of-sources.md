# Only a person or `lift` ends another source's claim

A key has one fact, but several sources may have said something about it. Most bugs of this kind came from a step that replaced the
fact, and dropped the pin with all that the others had said. Each such step now keeps the others' part.

| question | chosen | also considered |
| --- | --- | --- |
| A feed that has agreed opens a pinned key | The pin stays, closed only to the sources that wait | Keeping it closed to all would hold back that feed's own imports for ever |
| A load in doubt lacks a parent | The fact goes, and a request reserves the place | A walls-only parent would show a row that no file has. A closed pin would keep the current file from putting it back |
| A lowered clearance | It keeps its feeds as sources | A flag on the request would need a new kind of removal in the importer |
| An unchanged load must refuse late lifts | Its note closes one key for the source | Sending every unchanged restriction would take most loads past the 10,000 changes of one atomic write |
| A cycle through another's folder | The store holds the move back | Retrying such moves at the write's end could reorder a join and its removal into a grant |
| A kept wall against a `picket-hold-` group | It is an ordinary wall | Refusing such groups as members would leave stored ones open |
| Which import ends an earlier one | Its next edition, known by a sample of 16 rows | Any later one would break imports that run side by side, and would take down walls that still hide half-done work |
| One lost last row | Doubt only where a claim hangs on it | Doubt for every last leaver would keep small feeds in doubt most of the time |
| A last name with no line end | No grant, except in a source's first load | No exception: tried, and it dropped the last row of hand-typed first files. Leaving the row out altogether drops its walls too |

The twins in `claims_test.go` keep a ledger of what each source has said. The one for parents found a mistake in the first version
of reservations: a source whose move had been held back reserved the folder that it wanted, and let any feed put the document there.
