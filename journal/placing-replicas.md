# Placing replicas across hosts and zones

## The problem

`init` gave consecutive `index` lines to each shard. A hosts file that listed three machines with three lines each put all
of a shard's voters on one machine. Replacing that machine's disk lost 105 of 300 documents, and `status` had passed. Nothing knew of
zones, so four gateways that were listed zone by zone kept both copies of a trail in one zone.

Three places chose hosts, each by its own rule: `NewShard`, `NewCopy` and the trail's `rank`. `move` checked nothing.

## The decision

`cluster.CrowdingAt` rates a site for a group's next replica: a host that is full, then the count in the zone, then the count on the host.
Voters, serving copies and trails' copies all take the least crowded. A repairing controller can ask the same of its spares.
`risks.go` judges a finished layout by counting majorities, for the commands and for `status`.

`init` must fill all shards at once, and there the order matters:

| option | result |
| --- | --- |
| Fill shards one by one, each as widely as possible | Wrong, by hand: with zones of 4, 4, 1 and 1 lines and two shards of five voters, the first shard takes both small zones, and the second has three voters in one |
| A flow or a search | Exact, but more code than the rest together, for a constraint with two levels |
| Sort by zone, largest first, and deal in turn | Each shard gets an even share of every zone, and of all the small zones together, so it is safe whenever any layout is. If no layout survives a zone, it need not be best for hosts |
| **Deal by zone, deal by host, and keep the list's own order; take the one with fewest risks** | Chosen. A file that was already safe and even keeps the node names that it had |

`TestVotersAreSpreadWheneverAnyLayoutWouldBe` compares this with a search of every choice of voters, on 4,000 seeded inputs, for hosts and for zones.

"A full host" is not "a host that has one". With five voters and zones of {a, a}, {b1 … b4} and {c}, avoiding the second line of a puts three voters in one zone.

For trails, "the next gateway in another zone" gives the first gateway of each zone all the copies of the zone before it. So each gateway also counts
what the gateways before it have chosen.

## What is refused

- A change is refused only if it exposes a group anew. Refusing every unsafe result would make a cluster with three bad groups impossible to mend, since `move` takes one node.
- An accepted risk is recorded by group and kind of loss, and makes `status` warn. If it went on failing, `status --wait` would be useless
  in a rolling restart of a two-zone cluster. One flag for the whole cluster would hide the next mistake. The record goes when the risk does.
- A host without a zone, among hosts that have one, counts as its own zone, and `status` names it. Taking all such hosts for one zone would
  fail a cluster halfway through being labelled.

## The segment that is growing

`status` counted the copies of a trail's closed segments, and left the growing one to its stream, which looks for a better keeper every 10 s. So it passed 0.2 s after
`picket zones set`, with up to an hour of trail in one zone, and losing that zone then lost all 50 readings. `status` now fails while the stream's keeper is nearer than another
node that answers, and has the stream look at once: it passed after 0.5 s, and none was lost.

## What it can't know

Two names for one machine count as two hosts, except for case, spellings of an IP address and `localhost`. Without zones, nothing says that two
gateways share a rack: guessing from their addresses was rejected, since it would send every copy to the one gateway in another subnet. So the
script `zone-holds-both-copies-of-trail` needs zones in its hosts file, as it says. `TestALostZoneTakesNoDocumentAndNoTrail` is that case.
