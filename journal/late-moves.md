# When a move is late

**The problem.** A late copy of a move could give back a grant. The guard listed cases: the walls, levels, limits and revocations of the folders that a move leaves. It missed a revocation or an end on the thing that moves,
one on a folder that both places share, and a folder above that had been filed somewhere private.

**The rule,** from protocol 8. Each document and folder has one key of the guard, which is closed by whatever can take a grant away there: a viewer's removal, an end, `inherit false`, or a folder's own move.
A person's move opens that key for the mover and for every folder above it. No list of what is revoked is read, so the cost is the chain's length.

| option | why not |
| --- | --- |
| Close the key for any restriction | Walls on the mover and on shared folders hold after the move anyway, so it only adds refusals, which are final with `based_on`. Walls that are left behind must keep their own keys in any case, since those also tell a feed's confirmation that it is late |
| Guard loads' moves too | A batch of 10,000 moves opens most of the tree, and would seldom get through a storm of revocations. A load takes revocations along as departures instead |
| Count revocations *below* a moved folder | The seeded test found this case at once: a file's viewer is revoked, and its folder's late move gives him another grant. Each revocation would have to close every folder above it, and a top folder could then hardly move. It is no different from a late grant on that folder, which promise 8 allows |

**A wrong guess.** The first version of the test passed without the change, since it asked about a misspelt user. It now asserts that the user reads before he is shut out.
