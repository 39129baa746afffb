# An export keeps leavers out, and a lift chooses them as it would their copies

**Problem.** A [kept membership](leavers-keep-a-membership.md) must open nothing that copies of walls would keep closed. It did in three ways, found by reading.
An export wrote it as `member_walls`, which follows the group's walls. `lift group:G` chose it, though no copy has the group's name. And `lift --source hand`
chose it, and the copies that it later gave, whichever feed had taken the leaver out.

| option for the export | why not |
| --- | --- |
| Write the copies | 54 million rows for 6,000 leavers of 9,000 walls |
| Give every `member_walls` a copy of a wall that its group loses | That changes what people have asked for, and needs an index of them |
| Send it with the departures, ahead of the rules | The member may still be in the group then, from an earlier export |
| **A row of its own, `member_kept`, which the store makes a kept membership again** | Built |

**The lift.** The request that lists the membership must stay a person's, since a feed has one request for each slot and needs it for its own row. So it
records the source that took the leaver out, which filters and later copies go by. Where that was in another cluster, it is `kept-elsewhere`. A name chooses the
membership only as its member. So `lift --all --source hr` now frees hr's leavers of many walls, as it always did those of few.

**What the twin found.** Three clusters get the same writes and lifts: one with copies, one with memberships, and one that begins halfway from the second's export.
An export had flattened each pin to "revoked" or nothing, and I had taken a stricter pin for a safe one.

| seed | the export's cluster opened more because | now |
| --: | --- | --- |
| 47 | A feed had agreed to a revocation, so its row put the user back behind the group's walls. The export's revocation held that row back, walls and all | `member_walls_held_for:SOURCE` |
| 178 | One feed had granted a revoked row anew, and another was still held back. The export had no revocation, so that one got through | `viewer_held_for:SOURCE`, `member_held_for:SOURCE`, and for a clearance, which had the same fault, `level_held_for:SOURCE` |
| 226 | My first mend of 47 marked the pin for all feeds. A row that the origin held back then replaced a kept membership | The mark is on each source's request, where a catch-up has it |
| 642 | The load's source has every row, so another feed's removal was a revocation | [Rows keep their sources](an-exports-rows-keep-their-sources.md) |

[Whole pins](an-export-has-its-pins-whole.md) have since replaced the `_held_for` rows. 3,000 seeds pass. The twin's lifts leave out rows that feeds have asked for in vain: an export doesn't list those, and lifting one can bring a wall.
