# Limits on grants: until, inherit false and requires

## Where an end is stored

| option | verdict |
| --- | --- |
| In the grant's value | Rejected. A grant and its end have different owners: a feed re-adds the grant every night, and a person set the end. Pins, held changes, late writes and moves all work on whole facts, and each would need a second set of rules |
| **A restriction of its own, beside the grant** | Chosen. It sticks, needs `lift` and follows moves by the code that walls use |

So an end outlasts its grant, and a revoke followed by a silent re-add doesn't clear it. The cost is in listings: a page must not end between a grant and its end,
so it leaves its last owner to the next page. Nothing runs when an end comes, since the recheck compares it with the snapshot's time.

What a load takes out of a folder keeps that folder's `inherit false` and `requires`, as it keeps walls.

## The shards

The first design worked out, for each search, every limited folder that shut the user out. That is linear in such folders. Shards now follow a link from a row's
folder to the limited ones above it, as a search meets them, and judge only the 64 widest beforehand.

`BenchmarkPlan -rows 3000000 -queries 2000`, on four cores. With `-limits`, about 4,000 folders are private and 4,000 require a group. Each figure is the median of three runs' means, in µs.
Runs differ by up to 40%.

| build | plan | search | a contractor's search |
| --- | --- | --- | --- |
| before limits | 54 | 319 | 34 |
| now, with none set | 53 | 285 | 30 |
| first design, `-limits` | 436 | 757 | 766 |
| now, `-limits` | 65 | 324 | 46 |

A whole cluster may be slower with limits. These are four alternating runs each of `picket bench --workload claims --chunks 60000 --rate 400 --duration 15s --permission-rate 100
--document-rate 40 --folder-rate 20`, on four cores of a busy machine. None had a violation. The cause is not known, and a quiet machine should repeat it.

| | p50, ms | CPU for each read, ms | least recall@10 |
| --- | --- | --- | --- |
| without limits | 3.1 to 3.9 | 4.6 to 5.2 | 0.992 to 0.997 |
| `--limits` | 3.7 to 5.2 | 5.2 to 5.5 | 0.981 to 0.994 |

## An authoritative sync

It lifts what its source alone has, and never a suspension: a leaver's missing row is the usual sign that they have left. A file that may be cut, since it has
lost its last rows or ends in mid-line, or that is reordered so that this can't be told, lifts nothing without `--complete`.

## Checks

- The store, the sync's plan, the mirror and the shards each have a naive twin on seeded histories.
- SpiceDB agreed on all 269,985 pairs of 200 organisations: see [the comparison](../docs/reference/peers.md).
- `picket chaos --duration 90s --documents 400 --queries 40 --writes 20` passed at commit 77b13f2, on one machine. Many kinds of fault had no turn in that time.

| seed | faults | searches | writes | with `until`, `requires`, `inherit` |
| --- | --- | --- | --- | --- |
| 2 | 59 | 7,544 | 4,472 | 129, 286, 269 |
| 3 | 57 | 7,028 | 4,011 | 142, 278, 317 |

An earlier run found a leak that no twin had. The gate raises a snapshot's time to the latest fence's, and did so after the user's groups had been worked out. One search
was served at a snapshot 5 ms past a membership's end. Whatever depends on the time must now follow `Snapshot.AdvanceTo`.
