# Kept memberships are found by their group

**Problem.** At full size a revocation's median had gone from 46 ms to 200 or more, and the permission store's one applying thread was saturated. In a replica's profile of 10 s, applying took 6.1 s, of which 2.5 were new with
[kept memberships](leavers-keep-a-membership.md).

| | s of 10 | cause | now |
| --- | --: | --- | --- |
| The end of a wall against a group | 1.75 | To find who had kept a membership of the group, it read the pin of every membership that anyone had ever revoked by hand. Tests have few, and the churn makes more each second | An index by group. A test holds the reads level from 1 leaver to 100 |
| A leaver's live groups | 0.72 | It loaded the fact and the pin of some sixty memberships | It loads only those whose value says that they were kept, or all while anything is provisional |
| Collecting garbage, beside that thread | 1.8 | The heap could grow by only a quarter, and is mostly small records | It may double, by up to 384 MiB |

**The gains are what the profile says was removed. None has been timed.**

Protocol 7 also kept a membership, past 10,000 walls, and wrote no index. So the first end of a wall does the old scan once, and leaves a mark. The index may name too many, since each is checked.
Repeating the old scan's result in memory would have needed no format, but every revocation would have made it stale.
