# One command for a lost host

**Problem.** After a power cut, a store's replicas wait for all their peers, and its leader for every gateway. If one host never returns, the way on was two
`move`s, `gateway remove --lost` and two starts, and `status` named only the gateway's command, and only once the rest had been done.

`picket lost HOST` makes those changes under one lock, with the checks of `move`, and `status` names it first. It checks the whole layout before it changes
anything, and retires gateways last, since nothing undoes that. It refuses while any process on the host answers.

The starts remain. I tried three ways to be rid of them, on paper:

| option | why not |
| --- | --- |
| Give the places to spares, which are running already | The controller records that in the version store, which is down. It may have given a spare away just before the cut, and a merge of the two memberships would leave one process with two places. `spare remove` is refused then for the same reason |
| Count a moved replica as having answered with an empty disk | It tells as much as an empty replica does. But it changes the start-up rule, and the rule for incarnations with it, for the sake of one `systemctl start` |
| Put the replicas on a host that survived | With three hosts, that gives one a majority. `--to` with `--accept-risk` does it, if the operator says so |

So without `--to` the nodes stay under the host's name, with new ports and certificates, for the machine that replaces it. The command can be run again with `--to`.
