# An export has its pins whole

**Problem.** An export described each pin in rows that a load turned back into writes: `parent_held`, and five kinds of `_held_for:SOURCE`. Each was added for a story that a
[twin](an-exports-rows-keep-their-sources.md) found, and each left a rarer one. The last was that no row said that a feed had agreed, and 5 of 6,000 stories failed.
A stricter pin is no safe side: a feed that is held back leaves a document in its old folder, and a member outside a group's walls.

| option | why not |
| --- | --- |
| One more row, for agreement | The seventh, and seed 728 would have needed an eighth |
| Let a held move end the old folder's grants in the new cluster | Every person's placement would lose its readers at the feed's next sync |
| Send the pins ahead of the rules, like departures | The load's own revocations and rows change them. Sent afterwards, they can't be told from a person's revocation made meanwhile |
| Let a later export replace an earlier one's pin | A pin has no time, so an old export would replay an agreement and end a newer revocation |
| **Every step for the slot carries the pin, and the store sets it in the same write** | Built |

**The rule.** A slot that has no pin, or this very one, gets the export's. It then decides every write as its origin does. A slot with another pin can't tell which is the later,
and holds back every source that either does.

That removed the six kinds of rows, the three ways in which the store read them, two lists in the listing, the field `brings_walls`, and the request that `hand:exported` kept in a pin.
`exported_from`, `member_kept` and `parent_by_hand` stay, since they describe facts. I had meant to write the last as `hand@moved`. But a load may drop such a row, so a feed with the load's name
could then have ended a person's placement. Four rules of the store took `hand:exported` for a feed, and now take it for a person.

**What the first version got wrong.**
- An export changed whenever a held feed asked again, since that is in the pin. It is now left out, unless the move brings walls.
- A later export's clearance, held back here, lost its place in `picket lift`'s list, since the export's pin replaced it. A step that is held back now only adds to the pin.
- Every revocation had a second row. One that no feed has had a word on now has none, so a revocation without a pin ends the agreements that it finds.

**Confined keys.** A pin's row names no source that a gateway checks, so a confined key loads its own export again. It also couldn't load `parent_revoked,folder:picket-any`, which passed for another's folder.
It can gain nothing by a forged pin: where there was none, no source was held back.

**Result.** Both twins pass 6,000 seeds, which for the second is 12,000 stories.

**What the rule doesn't give.** A cluster that has a pin of its own, from a person or an earlier export, stays stricter than the origin. A feed's move that is held back there leaves the thing
in its old folder until `picket lift`, as with any revocation. Pins on walls and on the levels of documents aren't exported.
