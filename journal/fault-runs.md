# Fault runs, and a second checker for search by words

`docs/reference/reliability.md` gives the latest runs of `picket chaos`. This file has what they and a second checker found, and the earlier runs.

## Restrictions, holds and purges

After c850a07, somebody who had written none of the fixes taught `picket chaos` holds, purges, SCIM, MCP, stale files and folders,
titles, and a shard paused over a retraction. Two of its old checks had been weaker than they looked. Its model *allowed* a stale
export to give back what its source had removed, and it expected joiners only on a feed's first night.

The new load and checker, built into c850a07, broke every new check in 50 seconds. These are violations, and observations:

| MCP | stale files | stale folders | corrections | titles | SCIM | holds | purges |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 211 of 211 | 25 of 359 | 4 of 64 | 18 of 217 | 163 of 221 | 42 of 103 | 1 of 17 | 8 of 35 |

| product | run | outcome |
| --- | --- | --- |
| 4e325c8 | 60 s, new faults only | Cut short by the load's own mistake: it set an expiry on an id that had moved |
| 4e325c8 | the same | Failed. A correction's title was withheld while its shard was paused, which is intended. The model now allows that, and requires the title once the cluster has healed |
| b0177dd | 2 minutes, every fault, seed 2 | Passed |
| 30e399c | `make test`'s 30 s | Passed |
| 30e399c | 100 s, every fault, `--gap 2s`, seed 3 | Failed, by the checker's mistake: it expected a restricted file to be open in its old place |
| 30e399c | 40 s, `load,reorganize,holds,kill` | Passed |
| main of about then, with another's change | 3 minutes, seed 1 | Failed: a put was refused, as in the next run |
| f26d95c | 30 minutes, every fault, seed 528751 | **Failed.** 9 puts were refused for no cause. No other check was broken, with 5,342,621 results checked |
| 7002a1f | 4 minutes, every fault, `--gap 3s`, seed 77 | Passed, with 795,994 results checked |

I first took the refusals for a gap in the model, since a put is rightly refused while a retraction lacks fingerprints. But they went on for
minutes. A shard had been paused over retractions and retired as it woke. No shard copies superseded content, so the text was gone, and
those documents needed `reinstate` for good. `shard retire` now waits for the fingerprints (7002a1f). That takes a scan of the version
store, which was not timed at size. The model accepts such a refusal for two minutes after a retraction, and no longer.

About 140 other inputs of the known faults were tried by hand. Two showed faults that are now mended:

- A hold didn't follow text out of a file that kept its name, as in most splits (eaebb19). A copy of four sentences now takes the hold
  too, since the original may lose them on any later night.
- A file that was deleted from one root, and then merged into a stored file of another, lost its walls (9099f86). Reading the import's own root
  as well made a property test hide too much. So, by the code, an import of one subfolder still misses such a merge from another.

These are not mended:

- A retracted sentence is served again if a file spells "Zoë" as "Zoe", "ZoÃ«" or with U+FFFD, or adds a note's letter, as in "board(a)".
- A replaced export that is cut at a line's end, and newly dated, is its source's word, and gives back a membership.
- A metadata value that repeats a retracted chunk is served, unless it is also the title.

## Runs before c850a07

Each run had every fault and `--queries 200 --writes 100 --history-keep 1h`, on an overloaded machine of 32 cores. None gave a
forbidden result or lost an acknowledged write.

| commit | 8718873 | 2790e1c | f923137 |
| --- | --- | --- | --- |
| `--duration` | 30 minutes | 30 minutes | 12 minutes |
| `--seed` | 280586 | 341291 | 871482 |
| faults and operator's jobs | 1,078 | 1,146 | 498 |
| commands completed | 3,192 | 3,152 | 1,470 |
| acknowledged writes | 243,522 | 245,046 | 99,474 |
| results checked for promise 2 | 5,340,413 | 5,471,025 | 2,311,290 |
| observations of promises 8; 9; 10 | 2,779; 9,851; 1,406 | 2,548; 8,508; 1,746 | 1,236; 3,884; 1,675 |
| recall@10 of the worst-served kind | 0.9933 | 0.9932 | 0.9932 |
| outcome | **failed** | passed | passed |

In the first, two new nodes exited because they had been given the ports of a frozen, retired one. That is mended.

## Why a second checker

`picket chaos` judged the score of a lone word only, and called neither MCP nor SCIM, nor `gateway add` and `remove`. So a model that had
written none of the product wrote a throw-away recorder and checker in Python, over the HTTP API. They are not in the repository.

It killed, stopped, paused and wiped nodes while copies and gateways came and went and shards were reshaped. It replayed the writes
by revision, and judged results, filters, context, pages, MCP's answers, SCIM's revocations and `WhoSaw`. Three users repeated 80 fixed
searches while 120 chunks full of the same words were shown to them and hidden again, in five ways. Whenever those were hidden, a
keyword answer had to equal the first to the last bit. With `skipped-recheck` planted, it reported 62 forbidden results in 90 seconds.

| commit | seconds of faults | cluster | faults | results checked | pages with other scores: first cause; second |
| --- | --- | --- | --- | --- | --- |
| 8718873 | 70 | 384 dimensions | 17 | 52,455 | 2; 0 |
| 8718873 | 420 | 384 dimensions, 120,000 chunks | 90 | 285,377 | 7; 2 |
| 8718873 | 200 | 0.1.0 upgraded under load, six nodes killed as they started, then its backup restored | 55 | 183,877 | 2; 10 |
| 8718873 | 400 | 1.6 million chunks loaded under faults; 25 segments copied | 97 | 241,136 | 2; 9 |
| 73bedc2 | 240 | 64 dimensions, 120,000 chunks | 59 | 141,349 | 1; 0 |
| 2790e1c | 420 | 384 dimensions, both causes mended | 97 | 225,641 | 0; 0 |
| f923137 | 480 | 384 dimensions, 40,000 chunks | 117 | 262,590 | 0; 0 |
| f923137 | 150 | the upgrade and the restore, as above | 37 | 160,044 | 0; 0 |

None gave a forbidden result, lost a write, or repeated or skipped a chunk between pages. In a separate run at 8718873, retracted and
superseded text left every file in 213 seconds, though two replicas copied segments meanwhile. That search of the files can't see vectors or postings.

## What was found

| fault | how it showed | mended in |
| --- | --- | --- |
| Terms were weighed at one snapshot, and results judged at a later one. Documents that were hidden in between still set the scores. The user could see them when the search began | the first cause above | d1bd27e |
| A shard that missed the round of samples and answered the next left other weights, and `partial` unset. One score was 0.17 in place of 0.54 | the second cause: always within a shard's pause, or as it ended | d1bd27e |
| A new node got the ports of a retired one that was frozen, and exited | 30 minutes of `picket chaos`, seed 280586. The first guess, another program on the machine, was wrong | bada844 |

The recorder was itself wrong three times. It took 0.1.0's lack of a page token for a last page, used a key before it was made, and gave up
on `gateway remove` within a second, while no version replica was up and the command rightly refused.

## Earlier runs

These came before keyword search, filters and serving copies.

No run below gave a forbidden result or lost an acknowledged write. The first failed on one of its 18,050 repeated writes, whose
token had another signature; that is [mended](same-token-for-a-repeat.md). The other two passed. The first two had 15 nodes on 32 shared cores. The third had
five replicas of each store, 20 shards of three and three gateways, each on its own virtual machine.

| | with the operator | an hour, machines only | separate machines |
| --- | --- | --- | --- |
| command | `--duration 30m --seed 60713 --queries 200 --writes 100 --history-keep 1h` | `--duration 1h --seed 31 --queries 200 --writes 100` | `--faults none --duration 200s --clock-slack 60ms` |
| commit | 20d0328 | 275e668 | d8312e4 |
| faults | 714, and 2,513 commands | 452 | six power losses that dropped unsynced writes, two partitions, a lossy network and a paused gateway |
| acknowledged writes | 225,414 | 441,869 | 35,306 |
| results checked for promise 2 | 4,566,898 | 8,042,591 | 767,999 |
| observations of promises 8; 9; 10 | 2,879; 22,026; 1,028 | | |
| recall@10 of the worst-served kind | 0.9938 | 0.9941 | 0.9927 |

## After the restrictions and the new postings

| commit | minutes | seed | outcome |
| --- | --: | --: | --- |
| f26d95c | 30 | 528751 | **Failed.** Nine puts of new text were refused, because a shard had been retired before its retracted text had fingerprints. Mended in 7002a1f |
| 7002a1f | 4 | 77 | Passed |
| 38288b9 | 30 | 30 | Passed |
| bb5c14b | 7 | 6107 | Passed with `--gap 3s`, run by a checker who wrote none of the code: 417 faults and jobs, 64,568 writes, 1,441,466 results |

The failing seed [failed again](#seed-528751-again). One short run reported that `WhoSaw` lacked a response after a `clone` fault, which none of these four repeated:
[the trail had aged out early](audit-trail.md#a-trail-that-aged-out-early).
With that mended, seed 2 broke no rule of the audit in 3m30s on four cores. It **failed** on a serving copy that had been removed and had exited with 0, over a second before the rig
read that it was retired. The rig now looks in `cluster.json` before it calls a clean exit a crash, and the seed then passed.

The last checker also found one test weaker than it was: a revocation is behind one bulk write at most only within 10 s of another small write. After a quiet spell it could be behind 256 KiB of them, and is now [behind two](stores-under-load.md#loading).

Seed 735 of the simulation reported an acknowledged write that "took effect at 0". Nothing was lost: the model had read only through revision 5, because of gaps in the replicas' history, and its
postponed check came due in a blackout, when no replica was up to have a gap. My first mend, waiting for replicas to be up, failed too, since they then wait for their witnesses.
My second, waiting while any replica wasn't ready, was too weak: it postponed checks that had no gap to excuse them, and a store's going back dropped them.
A check now waits only if a running replica has a gap at the acknowledgment, as at first. It runs as soon as the model has read that far. Its store can't go back before then,
and the run fails if it is still waiting at the end.

## Power losses after the stores' batching

`docs/reference/reliability.md` has the three runs at c0051bb. They shared one cluster, which grew past 700,000 chunks. The last two had `staging_epoch` 3s and
`log_keep` 300. To cut every node at once, all were first stopped by signal, most within 40 ms of each other.

A model that had written none of the product ran throw-away recorders beside them, for what `picket chaos` doesn't check. They are not in the repository.

| check | observations | wrong |
| --- | --: | --: |
| `wait_for_index`; ids that differ only in case, normal form or an invisible character | 10,246 each | 0 |
| damaged tokens; requests past a limit; repeated request ids, also with another body | 5,123 each | 0 |
| request ids repeated after all three runs, up to 32 minutes old. The whole hour was not tried | 1,000 | 0 |
| reads of held versions | 582 | 0 |
| keyword answers over 400,000 chunks, the same to the last bit after documents full of their words were hidden in seven ways | 17,883 | 0 |
| hybrid scores, likewise. 489 answers had other chunks, as `docs/search.md` allows | 10,755 | 0 |
| `WhoSaw` has the last four answers with results of each of 48 chains | 192 | 0 |
| terms of 20 purged documents in postings files, after the receipts and a power loss. Before, all were there | 60 | 0 |

`/readyz` never disagreed with searches for as long as a second. The recorder got no answer while clocks were apart. `audit verify` found nothing in 656,573 responses,
and exited with 3 for the gateways' crashes. The recorder was wrong once: it waited for a put's token, and expected a grant that it had not named.

As a control, `ack-before-sync` was planted, and the permission store lost power once. It went back from revision 1,439 to 280, and the run failed.
The store put itself on hold before it served, and no search was answered afterwards. It went on taking writes under its new history id, as it should.
The checker isn't told of that, and reported 224 reused revisions.

A request id of one store's write is taken for a write to the other, if the first store is silent for 100 ms. Repeats of both were then refused. Now a write's own receipt wins.

## Seed 528751 again

At c0051bb it ran for 30 minutes on four cores, with 842 faults and jobs, 167,807 writes and 3,102,222 results checked.
It failed with three violations, and none was a leak or a loss.

- Two plain puts of new text to one document were refused for want of `reinstate`, over two minutes after its last retraction. So were ten more, over 13 minutes,
  which the model excused or were repeats. That is the symptom that 7002a1f was meant to end, then in nine puts.
  The cause was another: [new copies lacked text that had no fingerprints yet](retractions-as-debts.md#copies-that-lacked-the-text).
- `copy remove` was killed after it had retired a node. The node exited cleanly, and the rig counted a crash, since it had not followed `cluster.json` within a second.
  It now reads that file after a clean exit, and excuses the exit only if the node is retired there.

## After walls-only links, withheld metadata and the resting follower

`docs/reference/reliability.md` has the two runs, of seed 851890 at ac49bd3 and of seed 528751 at 24066e5. Those commits differ only in documents.
A model that had written none of the product ran each once, and both passed. With their final phases they took 11m35s and 11m56s, and recall@10
of the worst-served kind was 0.9942 and 0.9929. Eight minutes don't clear seed 528751: at c0051bb its first flagged put came far later in the run.

Beside the first, throw-away recorders drove a cluster of two shards of three for five minutes, with 150,000 chunks and 13,106 writes. It had 57 kills
and pauses, each of one node, a whole shard or a whole store. They are not in the repository, and no bug was planted to test them.

| check | observations | wrong |
| --- | --: | --: |
| no answer has a title, metadata value or list item that repeats a retracted chunk | 7,256 | 0 |
| no filter or word matches one. Before the retraction, the filter found the document 697 times | 14,512 | 0 |
| `member_walls` and `parent_walls` grant nothing, and bring later walls and levels | 18,410 | 0 |
| keyword answers are the same to the last bit after documents full of their words were hidden in seven ways | 13,449 | 0 |
| hybrid scores, likewise. 687 answers had other chunks, as `docs/search.md` allows | 8,002 | 0 |

`WhoSaw` named the range that aged out while a gateway was paused, in three calls of three.

Of 44 scripts for the faults known at c850a07, 34 no longer show theirs, and one stops at `accept-loss`'s intended refusal. Nine still do, and none
is a leak or a loss. Six concern embedding services: quotas, slow answers, an omitted index, Azure's key header, default dimensions and prefixes.
Two concern MCP, which names no scope and drops lists from metadata, and one concerns details of SCIM. The script for a change of model no longer applies, and was not run.

Not checked: aimed scans, which need more rows than `picket chaos` loads; the client's shedding; the erasure of withheld metadata from disks; and
postings locked beyond the machine's limit of 8 MiB.

## Seed 4001, with repair and an upgrade

Two runs of 30 minutes failed. In the first, a repeated `spare add` left a second spare, which later took a killed gateway's place, and the rig started it twice. Repair is now off between the rig's own repairs.
In the second, a gateway on a spare answered during a partition. By the rig's code, the links that it had made as a spare went by that name, and were never cut. The rig now restarts it, which ends them.
That run also [lost five seconds of a trail](trail-second-copy.md#a-keeper-that-retires), which was the product's fault.
The third found [a gap that was reported as a crash](trail-second-copy.md#a-gap-that-was-reported-as-a-crash). No run of that length has followed its fix.
