# A missed newcomer cut off a later merge

Found by an independent check of feeds, run by a model. 0.3.0 has it too.

**How it showed.** A feed gave b to a newcomer, and merged c into it the next night. The first night was loaded last. It replaced the merged text, and a retraction of b then missed c.

**Cause.** A line was compared only with the time of the id's last reuse. A merge that keeps its id sets another time, that of its stay, so the newcomer counted as later.

**Fix.** A line that tells of a move, newcomer, merge or split from before the id's stay is outdated, unless its `source_version` is higher: `feedmoves.Load.PrecedesStay`.
Its moves and its expiry still apply. It ends the moves that had left the id before it, so a retraction of b spares the document that b had before.

**Cost.** The permission store's links have no times, and a reuse cuts them all, so it isn't told of such a reuse. A wall on b also closes b's last document, as a question.
A feed that goes on sending the missed night's time after the merge has its edits skipped as outdated, unless they have a `source_version`.

**Tests.** `TestANightThatIsLoadedLateLeavesNoClosedTextServed`, a seeded twin, and `TestALateNewcomerEndsTheMovesBeforeItAndNoLaterOne`. Both were seen to fail.
The earlier twin of late moves closed ids only before any move, and never checked which text won.
