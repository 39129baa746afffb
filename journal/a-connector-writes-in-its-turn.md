# A connector writes in its turn

A paused connector woke after another had taken its place, [and undid that one's work](bugs/overtaken-connector-reopens-closed-file.md). A directory's could do the same with a membership.

**The rule: every write of a pass replaces its source's note, and names the note that it replaces.** A pass that finds another's note goes on closing, and opens nothing.

| option | what is wrong with it |
| --- | --- |
| One holder for each source, and the other exits | A `--once` beside a service would end the service, and all closings with it |
| Refuse a write after a later *renewal* | The second connector's closings come long before its renewal, and the first could undo those |
| `based_on` alone | It misses a gate that the second found up already, and so never wrote |
| Send every write under the note's own source | A directory's rows must have the source `connect`, or leavers keep the shares' denies |
| One note of the source `connect` for all | Its write makes every connector's openings under way late |
| **`note_swaps`: other sources' notes, replaced in the request's own step** | A field, so it waits for protocol 9. Until then the swap is a request just before |

The same field settles [who has a name](bugs/two-directories-started-together-merge-namesakes.md). It also ends a lead: an abandoned write that lands late is refused, since any later write has changed the note.
If it lands just after the next pass has begun, that pass is overtaken by its own predecessor, and `--once` makes it again.

Puts go to the other store. Each takes a revision of that store, then swaps the note, and is `based_on` that revision. So it either finds the turn lost, or can't replace a successor's put.
An import's other writes come just after a swap. They place files by path, copy restrictions and withdraw named versions.

It costs a note of about 300 bytes in each write, and one small write more for each of an import's. An idle pass still makes one. Two connectors that both keep running fail each other's passes, and say so.
