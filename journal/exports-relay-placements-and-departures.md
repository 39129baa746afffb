# An export relays a person's placements, and departures

## The problem

An export promises that a feed lets nobody back in to the cluster that imports it. Three things that keep people out are no rules, so it lost them or got them wrong:

- A parent that a person had set became a plain row of the importing source. A feed with that source's name moved the document back out.
- A revoked parent was loaded as a revocation and then as a held move, which brings the folder's walls. In the first cluster it brings none.
- Departures are new, and no listing had them.

## Options for a person's parent

| option | verdict |
| --- | --- |
| Load it as a person's write | A later export could never move it, or would undo a real person's word here |
| Give it a second source that makes the move itself | It can't move what the importing source has placed, and withdrawing it leaves the thing in no folder, or reserves it |
| Replace the `parent` row by a new relation | Every script that looks for a parent in an export would miss it |
| **A further row, and a label in the store** | Chosen |

The importing source makes the move as ever, and the store then labels the parent `hand:exported`. That holds feeds back, and gives way to a feed that agrees. A later export must be able to
change it, also when it has no such row any more, so every export has a mark. The mark is a `known` row, which earlier releases accept.

## The revoked parent

The load says that the row was held back already, so the feed's next copy is no new move. I first noted that only for the importing source. A test with another name for the feed showed the walls again.
A row that did bring walls in the first cluster gets `parent_held`, and an export without the mark keeps the stricter old meaning. [Whole pins](an-export-has-its-pins-whole.md) have since replaced all this.

## Departures

Rules are written once, under their hash, and each thing names them. They are opaque, since no edit of them is safe, and a changed or cut row is refused. They are listed after the rules, at a later revision:
departures only grow, so that loses none. In the new cluster every exported leaver counts for every departure, which can keep out someone who left a group before that departure was made. `picket lift` lists it.
A confined key can't export a document with a departure, which names others' folders.
