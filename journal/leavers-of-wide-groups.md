# No removal is too large to save

## A team leaves a group with 700,000 walls

A group always got a copy of each wall. That held the store for 20 s, and was then refused as over 128 MiB: a revocation of one row that could never be made.

| option | why not |
| --- | --- |
| Raise the bound, or copy in the background | The first still stalls. In the second the team is behind only some of the walls for a while |
| Give the team a membership, and its leavers one of the team | As strict as copies in every case. But its lift or rejoining must then pass memberships on to all of those leavers |
| **Past 1,000 copies for one principal in one request, keep a membership, whoever it is** | Built |

Groups' kept memberships had been [turned down](leavers-keep-a-membership.md), since a rejoining ends more than it does of copies. What is left of that: somebody who has left the team holds a membership of the walled group itself.
If she joins that group, and a person with `lift` then takes her out of it, she is free of its walls, where copies from the team would have held her. That person has said so of just those walls.

The bound is on the sum, since 10,000 groups with 16 walls each stall as well. A renamed member's new name got a copy of every wall too, so a team with one renamed member would still have been refused.

The twin of kept memberships, with the bound at 16, found two more rules in 4,000 seeds. Lifting a new name's rows must pass over what an old name's group has kept. And a copy that a group gets when a wall ends must reach its members' new names.
One story still differs: a person lifts a wall from a group that the user is in, and she reads, where a needless copy from a renamed group would have held her.

An authoritative feed's leaver still reads all of a group's walls if that feed has ever had one of them. Otherwise the group's summary now answers.

## 600 leave a department that is in 10,000 groups

Each leaver walked all the groups above, up to three times: for walls, for the guard against late writes, and for departures' markers.

| option | why not |
| --- | --- |
| Share the walk within a request | One leaver a request, 500 times a second, is the usual case |
| Store each group's walled ancestors | A format, and each nesting or first wall must find the groups below it, which nothing lists |
| Store them under one counter of all nestings | Any nesting voids all of them, and every rehearsal that read the counter |
| **Remember the walk in memory, with the prefixes that it read** | Built: `Txn.Memo`. No format, and nothing for a restore to carry |

Replicas have different memos, and must still agree on whether a command is over its budget. So a memo costs a sixteenth of its steps at each use, whether it was computed or not, and its computation uses none of the request's caches.
