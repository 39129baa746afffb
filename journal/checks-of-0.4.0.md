# The checks of 0.4.0

A model that wrote none of Picket listed the promises of the brief, the contract and the manual. It recorded what clients sent and got from real processes under faults, on four cores of a busy machine.
A checker in Python, which shares no code with Picket, replays the writes in its own model and judges each answer at its snapshot. It extends [the one of 0.3.1](checks-of-0.3.1.md).

**No answer had a chunk that its snapshot forbids, and no acknowledged write was lost,** but for [the abandoned put behind a proxy](../docs/reference/reliability.md#what-no-system-can-tell), eight times.
Of [four findings](#what-was-found), three are mended: an abandoned grant undid a revocation, a typo stayed uncorrected, and a leaver was served a file that her old group got later. The other has a script, and serves a file that Samba refuses.
[A run of the final code](#the-final-code) found nothing new.

## The run

These figures are of 39b7ecb6. Runs of a19092c9 and a5f1e39e, with over 41,000 reads between them, showed nothing else. A shorter one of 96dc6fa4, of the first part and the last, broke promise 8 once. Each of the first four parts ends by killing every node, and reads what they bring back.

| part | faults | reads | writes |
| --- | --: | --: | --: |
| Three zones, five replicas a store, spares, and 80,000 hidden chunks. Nodes and zones are killed, paused, slowed, given slow syncs, cut off and wiped | 34 | 13,657 | 6,624 |
| The same cluster, with bursts of 2,900 connections in 2 s | 10 | 7,324 | 3,473 |
| Clocks off by 200 ms, large writes, and 16 reshards, rotations and other commands | 33 | 8,532 | 4,261 |
| A shard cut from the stores for up to 70 s | 13 | 7,598 | 11,892 |
| Two Samba domains, one by Windows' rules, whose connectors are killed and paused too | 26 | 10,749 | |

One of the two wipes of a zone found it killed already, and wiped nothing. The counts below include a short calm run, in which violations are planted.

| promise | judged |
| --- | --- |
| 1, 3. Saved; the stores agree | 18,796 snapshots against 27,742 writes; 1,897 repeated requests; 2,915 refusals, each for a cause |
| 2. One snapshot | 238,127 results, citations and neighbours; 229,806 texts |
| 4. Expiry | Those results, beside 3,730 changes of an end; 6,614 ends and expiries in watches |
| 5. Never late | 1,247 documents and 1,742 `not_found` of `GetDocument` |
| 6, 10. Durable | 1,538 documents that were written once; 9,604 records; 710 entries of the trail |
| 7. Full answers | 5,309 short answers; 106 searches paged to the end; all of 1,560 nearest chunks; 3,035 totals, of which 1,073 are known exactly; 26,059 facet values; 3,553 sorts |
| 7. Nothing hidden shows | 2,565 typos, prefixes and exclusions, 1,697 of a hidden word. 600 answers kept their scores and facets after the last restart, and after hidden puts |
| 8. No late write | 1,402 abandoned writes, revoked keys and purges |
| 9. Restrictions stick | 269 stories of a revocation, end, wall, level or `requires`, and then a move by a row, a folder, a new id or a key without `lift`. Onward moves, returns, replays, grants and lifts follow. 8,562 reads had to be refused, and 2,529 served |
| 11. Holds | 808 kept versions; 56 purges |
| 12. Connected sources | 129 changes at the server, after each of which every user tried every file there; 26,986 files served. Six connectors stayed away past `--max-lag`, and all 1,165 reads then were empty |
| Erasing | 123,405 rare words of retracted and superseded text are on no disk. The same scan finds all 24,480 served ones in content, and 9,470 in the two runs with saved segments |
| Overload | 11,859 calls were shed and 8,839 answered, of which 1,500 were judged. No revocation was shed, and all 113 acknowledged ones held. The slowest took 3.4 s, in a run with faults |
| Confined keys | 2,475 answers to keys held to folders; 771 calls of a key held to a prefix on others' ids, all refused whole |

## What was found

| finding | seen | outcome |
| --- | --- | --- |
| **Samba refuses a user whom Picket serves.** A file denies a group and allows one of its members, who then leaves the group. Samba has written the deny into her own entry of the Unix list, and refuses her until the rules are set again | 42 reads of one file, and [a script](bugs/samba-keeps-deny-of-group-that-was-left.md) | The descriptor admits her. It has the same bytes once Samba admits her too, so [this stands as a limit](a-share-waits-for-its-directories.md#sambas-unix-list). To close it, a user's allow would have to be dropped wherever a group is denied |
| **A directory and a share are read at different times.** While the directory's connector was dead, a user left a group, and a file was then opened to that group. She was served it until the lease ended, though she never could open it | 38 reads of one file, and a script, which is now a test | Mended after these runs: [what opens a file waits for a later pass of the directory](a-share-waits-for-its-directories.md). The other order, of a joiner while the share's connector is dead, is open and has [a script](bugs/joiner-reads-file-closed-to-her-new-group.md) |
| **A typo stays uncorrected if its word is hidden during the search.** The answer is as typed, at the first snapshot, and the correction was sought at a later one | Six times, and a script, which is now a test | It shows nothing hidden, and is right for the text as typed. But the contract has corrections depend only on the answer's snapshot. [Mended after these runs](a-typo-at-one-snapshot.md) |

In those runs the checker named and counted these three, and didn't fail for them. It failed for the fourth.

**An abandoned bare grant undid a later revocation,** once in over 2,000 trials of promise 8, on 96dc6fa4. It had no basis, its caller gave up after 5 ms, and the connection stayed open, as behind a proxy.
Another call's revocation was acknowledged as revision 386, and the grant is dated about 0.4 s later. `strace` was attaching to that gateway just then, which stops it and delays each of its system calls.

The checker guessed from reading that `arrival.land` read its clock too late. The store's log bears that out: the grant was given the revocation's own revision as its basis. With delays
in the gateway's system calls it leaked in 14 tries of 30, and in none of 30 once [it was mended](bugs/held-up-gateway-dates-a-write-late.md).

## The final code

The whole check was run once more, on 189eebaa, with seed 595550 and 450 s of load where the first had 540. The machine's load average was 69 to 96 when sampled. **It passed.**
A leaver who is served and a typo that stays uncorrected now count as failures. A share's pass by hand now has passes of the directory beside it.

| | judged |
| --- | --- |
| Load | 39,698 reads and 26,058 writes, under 104 faults and 14 commands of an operator |
| Snapshots | 19,452, with 226,178 results. All of 1,700 nearest chunks were found |
| Typos, prefixes and exclusions | 2,860, of which 1,936 were of a hidden word |
| Abandoned writes, revoked keys and purges | 1,382 |
| Restrictions | 277 stories, with 8,047 reads that had to be refused |
| Connected sources | 132 changes, 21,451 files served, and 1,441 empty reads in six outages past `--max-lag` |
| Erasing | 136,115 words on no disk |
| Overload | 9,490 calls shed, and 6,204 answered. All 105 acknowledged revocations held, and the slowest took 2.4 s. 2,798 puts of a flood were judged |
| Planted violations | All 73 were caught |

The abandoned put behind a proxy replaced a later one twice. The checker also excuses Samba's Unix list and the joiner, and met neither; both are still open.
The three mended findings were rare before, so one run without them says little. Their own tests are the evidence.

## That the checker can fail

It catches each of 65 ways of spoiling a record, and four for each share. Of the [planted bugs](../docs/reference/reliability.md#planted-bugs), each with 30 to 35 s of load, it caught `skipped-recheck` under eight rules, and `reused-fence`.
Only `picket audit verify` caught `lower-expiry`, since the checker allows for clocks that are all behind. Nothing caught `no-stamps`.

## Where the checker was wrong

| it reported | but |
| --- | --- |
| A released hold's text on the disks | The copies stay until a sweep, and a new hold before that keeps them. It now excuses only versions that a hold covered and `ListKept` still lists |
| A postponement refused without cause | A load had confirmed the document after its `based_on` |
| A result without the word | A typo beside an exclusion had been corrected, and the answer said so |
| No words in any segment | Its shards were too small to save one, so erasing them had gone unchecked. Hence the hidden chunks |
| Nothing, for the first finding | Its excuse for the second covered that too. It now tells them apart, and takes folders into account |

## Not tried

- Latency, and how many reads a fault refuses. Power cuts, full disks, a majority that goes back, restores, archives, standbys and upgrades.
- Delay on the network: the kernel had no `netem`. Packets were dropped, and processes and syncs slowed.
- Segments of over about 40,000 rows, so no stripes, copied merges or postings that wait long to be erased. Recall among more than about 1,200 visible chunks. Long vectors.
- Erasing from memory. Hybrid and vector scores beside hidden puts, synonyms, phrases, and most operators.
- Departures under contention: each story has its own folders and users. Moves of files, splits, merges, late nights, and authoritative sources.
- A put that is shed: all that were answered were taken.
- A real Windows server, trusts, OpenLDAP, a share's own rules, a server that is down, and people's restrictions on connected files.
