Outdated by [what no system can tell](../what-no-system-can-tell.md).

# A request id was reused while the other store was slow

Open.

Found by the journal's own list of gaps, through a script, which a model ran. A grant reused a retraction's id while the version store
was paused, and was applied: after 100 ms a write goes on without the other store's answer.

Tried: a write that only adds grants waits for that answer, and is `unavailable` without it. The script then passes. But our clients give
every write an id, so no grant got in while the version store had no majority, and `TestOneStoreLosesItsMajority` requires that they do.
It was taken out again. A revocation may not wait in any case (W13), and a longer wait only moves the window.

Only the silent store knows its ids. So a write can't both go on without it and be checked: either ids become per store, or each store's
writes need both.

Why no fix is possible: take two histories. In one, gateway A retracts under an id while the permission store is cut off; in the other, nothing is written.
That retraction may not wait, so only A and the version store know of it. Now those two are cut off, and gateway B gets a revocation with the same id.
B and the permission store are in the same state in both histories, and must apply it at once in the second. So they apply it in the first.
A gateway's memory of ids, or sending ids to the other store afterwards, would narrow the window, and reach neither B nor that store here.
