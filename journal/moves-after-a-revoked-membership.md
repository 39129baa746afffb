# A move after a revoked or ended membership

**Still open.** A person takes Ana out of the group that views a folder, or her membership ends. A feed then moves a file to a folder that she views by another group, and she reads it.
This note is an argument. No rule was built, or tried in the twin.

**No rule can tell her from somebody who has changed teams.** Call her other group the new team, and the new folder its own: the rows and their order are then those of a handler who joined a team, was taken out of
the old one, and whose claims followed her. So a rule that keeps Ana out keeps that handler out, and must list her. Listing is what costs.

| rule | what stands in the way |
| --- | --- |
| Mark the user, and have every move freeze its viewers | One write for a revocation. But the store can't say whom a move keeps out, so the handler loses her claims in silence |
| At a move, freeze the revoked members of the path's viewers, and of all groups below them | Listed. But nothing says which groups are below one, and a folder that all staff view would name a record for each of thousands of teams, at every move |
| At a revocation, record the user under every group that she has lost | Listed, and a move reads only its viewers. But a revocation then writes some sixty keys more, or 10,000 for a widely nested team, and a later nesting must copy them upwards |
| The same, only for a group that is itself a viewer on the path | Cheap and listed, and it would mend both scripts. It leaves the leak for any nested team, which is the usual case |

The third is the one to try. It needs a budget for wide teams, and the models of the benchmark and of `picket chaos` must learn it, since they revoke memberships by hand and move claims.
