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

Fixes caused about half of what was found in them. What was mended in answer to those five checks has had no check of its own.

## Tests that are less strict than they were

A second reader judged each changed test. These are still to be put right:

- The chaos rig files each night's arrivals in a folder of their own, and `TestALateCatchUpFollowsOrNamesSplitsCopiesAndMerges` keeps its innocent files apart.
  Both avoid promise 9's stricter rule, where they should see the files listed and released. Nobody has checked the second change.
- The rig also skips a repair that the controller would refuse, and excuses any exit of a spare that has lost its place.
- The importer's twins (`sentences_test.go`, `twin_answers_test.go`) allow more restrictions, and `world.rows` leaves out an export's revocations.
- `TestMoreWithheldValuesThanAListHoldsLeaveAnAnswerWhole` is back, but waits ten times as long, and allows `partial` once its shard has lagged for 29 s.
- `requireCopyFinds` excuses the other spelling of two initials, which a query now seeks too. Nobody has checked that change.
- `TestAnImportedFileThatIsCutToItsHeaderEndsNoPin` has no case in which the pin ends.
- `TestACatchUpThatMeetsADebtOpensNothingAndLosesNoTitle` starts from disks that are already erased, and `TestAnArchiveStartsAnewIfEveryNodeHasGoneBack` stops its archive first.

`TestTheSearchBoxWaitsForAnUpgradeToBeFinal` went with the gates that it tested, which 0.3.0 needed. The gates for patches, confined keys and limits remain, as does protocol 5.

## Not explained

- One recorded run lost 537 entries of a trail, after their keeper was removed and their gateway's disk emptied. Six small tries didn't repeat it.
- One retraction storm, at a load average near 150, had a revocation take 32 s. Three runs on a quiet machine didn't.

## Not done

- Some fixes have only a script, or a test that was not seen to fail. Their files in `bugs` mostly say so.
- The simulation has stories for old memberships, replaced replicas and clean stops, but no such random faults. The seeded test of restores has no documents or limits.
- Power cuts, 20,000 new seeds, and half an hour of chaos were not run on this code. Nor were the console's fixes, or those to PDF, Word and Parquet, tried by anybody else.
- Most of what the journal admits, and most leads on restores and resharding, are untried.
