# The checks of 0.3.1

Models ran all of these, on real processes, and none checked code that it had written. Each bug that was mended has a file in [bugs](bugs), and the README lists the rest.

| ground | code | finds | found sound |
| --- | --- | --- | --- |
| The core, with a recorder | 0.3.0 | 3 | 43,915 reads and 23,612 writes under 207 faults; a model of ends, `requires` and walls on 20,928 searches |
| Clients and connectors | 0.3.0 | 12 | Watch and the Python client under 210 faults; 139 histories of SCIM |
| The operator's tools | 0.3.0 | 12 | A rolling upgrade with spares; 1,747 previews; holds and purges beside kills |
| Fixes to queries, shards and reports | the fixes | 8, all caused by them | An upgrade, a return and a finalize, with saved segments |
| Fixes to the fence and restores | the fixes | 9, at least 4 caused by them | 180 histories restored to a time; an archive of 0.3.0 through an upgrade |
| Fixes to the stores and repair, with a recorder | the fixes | 6, of which 4 caused by them | 97,967 reads and 44,823 writes under 181 faults, with repairs and an upgrade: no leak, and no lost write but the known abandoned put |
| Fixes to loads | the fixes | 9, of which 3 caused by them | The README's commands on the sample data; about 60 histories of feeds and folders |
| Fixes to moves and exports | the fixes | 12 | Large loads; a folder key's attempts on outside documents |
| The core, with a recorder, and full, slow and hung disks | a3e30d04 | 8 | 49,906 reads and 21,212 writes under 188 faults; power cuts; clean stops in odd orders |
| File formats, exports, the console, sign-in and MCP | a3e30d04 | 24 | The console in Chromium, with a mock provider; about 1,000 exports and imports |
| S3, catch-ups, and repair during an upgrade | a3e30d04 | 3 | One run each; backups of 0.2.0 and 0.3.0; 0.3.0 refuses finalized data |
| The rule for old ids | the fix | 10, of which 8 caused by it | 160 families of moves that were loaded in order. With nights out of order, 7 to 40% were wrong, mostly hidden, and only one pattern was traced |
| Comparing replicas, with a recorder | the fixes | 2 | About 72,000 reads and 53,500 writes under 219 faults. No sound replica was judged to differ |
| Fixes to searches and confined keys | the fixes | 7, of which 3 caused by them | 1,188 queries with signs; a retraction in 9,000 documents |
| Further fixes to restores | the fixes | 6, of which 1 caused by them | 49 killed backups; 18 cases of old ids |
| Further fixes to old ids and file formats | the fixes | 15, of which 7 caused by them | Imports beside a stream of patches |
| The core, with a recorder and repair on | b4497daf | 5 | Lost zones, clean stops among kills, and writes of up to 4 MiB repeated across elections: no leak, and no lost write |
| Clients, folders and confined keys | b4497daf | 12 | Both clients under kills; 0.3.0's Python tests and importer; over 10,000 histories of folders, and 4,800 of feeds |
| Upgrades, restores and standbys across releases | b4497daf | 13 | The data and backups of four releases; a rolling upgrade with spares under load; 4,500 histories restored |
| Fixes to the stores' start, keys and formats | the fixes | 7, of which 4 caused by them | Resumed machines; compaction under kills; bundles of 0.3.0 |
| Fixes to old ids and file formats | the fixes | 6, of which 4 caused by them | 3,400 histories of feeds, which leaked 7 times, and 128 before |
| Fixes to moves, exports and keys | the fixes | 8, of which 4 caused by them | A finalize over 180,000 moves |
| Fixes to searches | the fixes | 4, all caused by them | Twin clusters with and without closed old ids |
| Fixes to patches and lag, with a recorder | the fixes | 5, of which 3 caused by them | Zones, patches and rolling restarts, on two seeds |
| Fixes to catch-ups | the fixes | 7, of which 2 caused by them | The upgrade's rig |
| The last fixes to moves, catch-ups and loads | the fixes | 4, of which 2 caused by them | 1,600 round trips of moves; imports on a held cluster; `retract --folder` through a gateway of 0.3.0 |
| The last fixes to searches, holds, keys and Word files | the fixes | 4, of which 2 caused by them | 2,196 searches without a query beside patches and faults; erasure on a full disk under kills |
| The fix for a line from before a split | the fix | 3, all caused by it or its neighbour | 128 cases of splits, also after an upgrade |
| The core, with a recorder, slow disks and repair during an upgrade | 8d18f185 | 7 | Nine recorded runs; 17,000 queries on stale and fresh shards. Sharing a search among replicas was not reached |
| Feeds' late nights, the console, SCIM and Watch | 8d18f185 | 10 | 780 histories of SCIM and 700 of permission files; sign-in; MCP |
| Damaged archives, killed commands and wrong clocks | 8d18f185 | 26 | 280 recoveries with killed commands; rotations and reshards under kills |
| Fixes to searches beside patches | the fixes | 3, of which 1 caused by them | About 50,000 answers beside patches, with no leak |
| Fixes to returns, imports and exports | the fixes | 10, of which 5 caused by them | The 144 cases of moves; 3,400 histories of moves |
| Fixes to lost moves, restores and trails | the fixes | 9, of which 4 caused by them | An archive of 0.3.0 through an upgrade; a fenced cluster's refusals |
| Fixes to late nights, and to retractions in debt | the fixes | 10, of which 3 caused by them | 2,000 sequences beside an outage; 350 queries at each stage of an upgrade |
| Fixes to clocks and the console | the fixes | 8, of which 3 caused by them | 30 restores to a time under kills and pauses |
| Fixes to held versions, standbys and moves beside grants | the fixes | 5, of which 1 caused by them | 9,400 histories of moves; 104 repeats of a standby's restore; 140 backups under kills |
| The last fixes to lost moves, cuts and releases | the fixes | 5, of which 4 caused by them | 550 histories of catch-ups, and 357 of late nights |

Fixes caused about half of what was found in them. Eight were undone, since the bug that each mended was no worse than what it brought: initials, long page tokens,
a person's moves in an export, a PDF's framed rows, a gradient's sidebar, walls against single members of a revoked group,
the end of a wall on a return, and taking only most of a part for a replay. Their files have the attempts.

## Tests that fixes had loosened

A model that wrote none of these changes judged each, and put it right.

| test | now |
| --- | --- |
| The chaos rig's folder, and `TestALateCatchUpFollowsOrNamesSplitsCopiesAndMerges` | Innocent files arrive beside restricted ones again. One that is closed must be listed as `missing_file`, and be served after its release |
| The rig's repairs | A repair that the controller must refuse is run, and `status` must give the reason. A spare's exit is excused only if its log ends by saying that its place has gone |
| `sentences_test.go` | A vanished neighbour's restriction is allowed only while a question lists the file |
| `twin_answers_test.go` | A revocation may be a wall only on a file that it was carried to. That keeping a folder's question confirms its walls was right |
| `world.rows` | It has an export's revocations. They show that a lowered clearance is exported at its present value, which is 0 while no feed gives one |
| `requireCopyFinds` | It excuses only the very term of the initials' other spelling |
| `TestAnImportedFileThatIsCutToItsHeaderEndsNoPin` | In each case, a whole file then ends the pin |
| `TestACatchUpThatMeetsADebtOpensNothingAndLosesNoTitle` | Erased disks are right for it. `TestACatchUpSettlesADebtWhoseTextTheOldDisksHave` has the disks that it had |
| `TestAnArchiveStartsAnewIfEveryNodeHasGoneBack` | It also runs with an archive that stays mounted, and needs no command |
| `arrow_test.go` | Its helper rightly says `metadata=no-end`. A new case requires the refusal without that |

`TestMoreWithheldValuesThanAListHoldsLeaveAnAnswerWhole` is unchanged. It allows `partial` once its shard has lagged for 29 s, since promise 7 demands that at 30,
so on a slow machine it checks only the results. It still waits ten times as long, since its search opens 40,100 documents, 256 at a time.

`TestTheSearchBoxWaitsForAnUpgradeToBeFinal` went with the gates that it tested, which 0.3.0 needed. The gates for patches, confined keys and limits remain, as does protocol 5.

Another second reader found these later changes less strict:

- `feed_twin_test.go` let an old id be closed to more users than its twin. It now requires exactly the twin's present ids, which [found a bug](bugs/late-merge-into-retracted-host-links-wrong-version.md).
- The assertion that the rest of a split of 0.3.0 stays readable went with [a regression that is still open](bugs/upgrade-takes-rest-of-split-for-old-id.md). A test now requires that it is listed, and that its line opens it.
- The controller's model calls a spare sound even while it is down.

A model that had not written it judged the change to `pdf-close-cells-run-together` in 14bc16f3, and found the script true to what is still broken. Its first table is now read rightly,
and has a Go test. The present one fails, as does one with different long words, and its control passes. The rows run together too, which the README now says.

A model that had not written them read the changes to [fifteen tests that raced with the index](bugs/tests-race-with-the-index-and-the-client.md). They wait for a token before they search.
Where one also requires that something is absent, that is now checked only at the token. The undoing of two fixes took their assertions along, and the scripts of the reopened bugs have those.

## Long runs

These ran on a3e30d04, at load averages of up to 140. See also [the tests that had failed, or were quieted](bugs/tests-that-failed-or-were-quieted.md).

| run | result |
| --- | --- |
| The simulation, seeds 7,000,001 to 7,020,000 | All passed |
| `picket chaos --duration 30m --seed 4001`, upgrading from 0.3.0 | Passed: 346,814 searches and 178,333 writes under 685 faults and commands, with 6 repairs. Repair was off between those |

These ran on a8c7c476, at load averages of up to 200. The fixes for what was found in 8d18f185 came later.

| run | result |
| --- | --- |
| The same run of chaos | Passed, under 915 faults. Repair was off between the rig's own repairs |
| The recorder, in eight profiles, of which two have repair on throughout | No leak, and no lost write but the known abandoned put |
| Twelve power cuts | Nothing that was acknowledged was lost |
| An upgrade from 0.3.0 with spares under load, and the data and backups of each release | Passed |
| The 379 scripts of earlier checks, twice, on commits just before and after | 377 passed, and then 376. `confined-key-confirms-guess-at-other-files` is open. `gateway-keeps-memory-of-dead-names` stops at an export's revocations; a copy that skips them passes, and a second reader found it as strict. `large-retraction-never-marked` ran out of time on the busy machine |

On db105626, 377 of those 379 scripts passed, with the same first two exceptions. On f89a1c0a, the upgrade from 0.3.0 passed again, and three profiles of the recorder showed no leak and no lost write.
Its checker flagged one refused postponement. That was right: a load had confirmed the document after its `based_on`, which the checker knows only of puts.

## Not explained

- One recorded run lost 537 entries of a trail, after their keeper was removed and their gateway's disk emptied. A loss of the same kind has since been reproduced and mended, and was probably its cause.
- One retraction storm, at a load average near 150, had a revocation take 32 s, and one near 400 took 37 s. Runs on a quiet machine didn't.

## Not done

- Some fixes have only a script, or a test that was not seen to fail. Their files in `bugs` mostly say so.
- The simulation has stories for old memberships, replaced replicas and clean stops, but no such random faults. The seeded test of restored documents has no moves, holds or purges.
- No file was saved by Word itself. `make test` was not run on 2 cores. The fixes for the last check's two leaks had only its scripts run again.
- With nights out of order, about 17% of one fuzzer's histories of feeds hide an innocent document. Nobody has checked that the known issues cover those.
- Most of what the journal admits, and the leads on resharding, are untried. [Some others were traced](leads-of-0.3.1.md).
- The checks' fuzzers show innocent documents hidden after late catch-ups, 41 of 250 histories in one run, and a few leaks there, of which those of feeds have since been [reduced and mended](bugs/lost-move-follows-another-document.md).
  Beside puts, a total exceeded its results in about 7% of answers, which [has since been mended](bugs/total-exceeds-results-beside-puts.md).
