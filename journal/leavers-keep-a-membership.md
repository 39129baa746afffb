# A leaver of a group with many walls keeps a membership

Groups now keep memberships too: see `leavers-of-wide-groups.md`.

**Problem.** Whoever leaves a group keeps its walls, and up to 10,000 of them were copied, one row each. With 9,000 walls, 24 leavers took 11 s, and an
unrelated revocation waited 2.25 s. Departures had changed the code around it, but not that. Past 10,000 the leaver kept a walls-only membership, but
even then the store listed every wall in order to count them.

| option | why not |
| --- | --- |
| Always keep a membership, and copy nothing | One mechanism less. But a membership also brings the group's later walls, and is lifted whole. Somebody who leaves a team with one wall should have that one row, as the manual and most tests say |
| Keep a count for each group | [Turned down before](leaving-a-walled-group.md): a count that drifts down sheds a wall |
| Copy in the background | A second state, in which the leaver is behind some of the walls |
| **Copy up to 16, and count no further than 17** | Built, from protocol 8. Entries of earlier protocols keep their code, in `keep_protocol7.go` |

A copy costs about 50 µs, so 16 stay under a millisecond, half of what 500 leavers a second allow. A leaver now makes the same number of reads with 17 walls as with 3,000.

| 6,000 leavers by eight callers, from a group with 9,000 walls; all nodes on five cores | | | |
| --- | --: | --: | --: |
| leavers a second | 1,196 | 919 | 1,030 |
| the slowest unrelated write, ms | 24 | 60 | 24 |

**What it costs.** A leaver of a group with 17 to 10,000 walls now gets its later walls too, until somebody lifts the membership. That only closes.

**How I looked for a shed wall.** The membership had been used only past 10,000 walls, so few tests met it. I set the bound to 0 and ran the tests of the store,
the importer, SCIM, backups and exports. The failures that I read either expected a copied row by name, or found less access than their model. A seeded test
now has people and groups join, leave and change names on both sides of the bound.

**What that missed.** Those tests watched only walls, and lifted nothing. Reading the code again, and a twin, found more. In the twin, two stores get the same writes, one with a wall on each group and one with 18,
and the second may never serve what the first doesn't. These had been there past 10,000 walls, and entries of earlier protocols still replay so.

| fault | rule now |
| --- | --- |
| A rename carried the kept membership as it does a kept wall, which made it one that grants | A leaver's new name keeps a walls-only membership too, and no copies |
| Its lift was a revocation. That is repeated under the user's other names, so `lift --all` took a renamed member out of the group, and shed the walls | It is a lift: it reaches no other name, makes no pin, and passes over a group that an earlier name is still in |
| A lift that was listed before the leaver rejoined shed the walls | It ends the membership, and they are kept again |
| It stayed listed after somebody had asked for `member_walls` | It is unlisted, as a kept wall is |
| Lifting it after a feed's held row for the same membership revoked that row again | `picket lift` sends it first |

**The rule.** Those mended cases, and one more was open: lifting a nested group's kept membership freed a renamed user whose old name was in the walled group. The cause of all is that a copy
rests on nothing, while a membership rested on other rows, and other rows on it. The rule is now that it opens nothing that copies would keep closed, after the same writes and lifts. A wider twin
(`kept_twin_test.go`) also removes walls, revokes without keeping them, writes to old names, and lifts all or one principal's rows. It shrinks a failing story. It failed 8 of 100 seeds, and now none of 7,000, nor of 5,000 with the second store's bound at 0.

| what freed somebody whom copies held | now |
| --- | --- |
| The membership was in the team that they left, and the team left the walled group | It is in each walled group itself. The bound of 16 is for each |
| The group lost a wall. I had taken that for a fair cost | Its leavers get their copies then |
| A person revoked the membership again | Only its lift or a rejoining ends it |
| Somebody got no copy, because a kept membership above them brought the wall, and that was lifted | It spares only its own member copies, and only of its own group's walls. A group that leaves always gets copies |
| An old name rejoined, which looked like no change, so the new name got no walls | To every other rule, its member has left |
| Its lift ended a wall that another name was behind through another group | That wall is copied, as its copy would have stayed |

Two more came out. A catch-up's kept membership wasn't listed: now the store lists one whenever it is only kept, in one place. And with copies too, a renamed user was freed if their team left the group
after the rename and its copies were lifted: a group's leaving now gives new names the walls of their old ones.

**What that costs.** The work of copying is put off, not ended. Removing a wall from a group writes a copy for each leaver who is not yet lifted, and a command that removes one reads the keys of users' and groups' pins.
A group that leaves another copies all its walls, even past 10,000. In process, with 9,000 walls and 6,000 leavers, one run each: a wall's removal takes 151 ms (was 0.1), a group's leaving 190 ms (was 0.4), and the 6,000 leavers 0.33 s, as before. The first two are rare. I turned down kept memberships for groups: their leavers would keep what the group
had kept, and one slot can't say from where, so a rejoining would end more than it does of copies.

**Where the rule doesn't reach.** Lifts by name or source, and exports, [came later](an-export-keeps-leavers-out.md). A membership that 0.3.1 kept stays in the group that was left, and so rests on that group's memberships.

**What is left.** An authoritative feed's leavers must not keep that feed's own walls, and only each wall's sources say whose it is. So such a command still reads the
group's walls, once for all its leavers. An index of walls by sole owner would end that. A renamed user still gets a copy of each wall of the groups that the new name isn't in.
