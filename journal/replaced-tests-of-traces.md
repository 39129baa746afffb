# Did the four rules open anything in silence?

The rules for files changed about fifty tests and removed 35 scripts. This is the check of those by somebody who wrote none of the change. Feeds' tests are not in it.

## Method

Reading a diff shows the assertions that went, but not what the old code closed and no test asserted. So 0.2.0's own tests of files were run against both versions, with
failures made harmless, and the served chunks, walls, levels, expiry and viewers were recorded after each import: 6,927 imports in 1,278 histories. The comparison
listed each chunk that is more open now, and whether 0.2.0 served the same chunk elsewhere as openly. It left out imports that a test interrupts, shares of over 120 files and
the `*_promise_test.go` twins, whose change was only read.

## Verdicts

| what is more open | tests | verdict |
| --- | --- | --- |
| No wall follows text that an unwalled file serves | `AClauseTakesItsWallThoughDrafts…`, `ACopyOfALocalTemplate…`, `AClauseThatBothHostsHad…`, a split in `…AmongAlikeOnes` | No new reader. Most of these had no viewers at all, so `TestAWallFollowsTextThatItsKeeperDoesNotServeToTheNewReaders` now has such histories with one |
| An unwalled file is renamed as a walled copy is deleted | `ARenamedFileTakesTheWallOfACopy…` | It gains no text, and has served all of it before |
| A file with text of a damaged one is loaded | three in `damaged_test.go` | It has the walls. In Breaks |
| The own sentences of an edited copy of, or a merge with, a wholly retracted file | `ARetractedFileIsKnownInACopy…`, 7 seeds of `…AmongAlikeOnes`, `…HoweverTheStepsFall…` | No retracted text is served. It was in neither the manual nor Breaks, and is now |
| Text made from a scan that stays | seed 39 of `WhatIsMadeFromAScan…` | Outside the promise, and closed when the scan goes. Now in Breaks |
| A wall that 0.2.0 gave by mistake | its seed 10; seed 17 of `AFileWithoutText…` | The file never lay in that folder |
| Twins that aren't on hold are not recorded as givers | `EachTwinIsRecorded…` | On a cluster, a later hold on a twin stops a purge of the part under neither version |
| A hidden file is listed, and released | all others | They close more than before |

## What the check found

- **An edited copy of a retracted list of short sentences was served,** and not listed. No test had one: it came from asking what else the lost rule for "most of a file" had
  covered. A short trace with one holder now brings its retraction and expiry. With several holders it still brings nothing.
- **A purge ended an innocent file's question.** `TestAStockSentenceCostsALetterNothingUnasked` had been changed so that its letter was not new. With the old history the letter
  succeeds the deleted file, and is retracted with it, as a question. The purge found no served version to ask about, and left the retraction permanent and unlisted.
  It now asks. The first reading was that the letter's versions were lost, but kept and held ones were always asked about.
- **`--by-path` was not in the history of changes.** It was described, but its bucket was never read.
- **By path, the wall of a renamed and edited file was listed as a guess,** which `lift --all` would have removed.
- A walled file that gets a new name and inode, and another figure in every sentence, is served. That is outside the promise, and now in Breaks.

## The scripts

Of the 35 in 0.2.0's `faults/moves` and `faults/upgrade`, 22 pass unchanged, and 13 find an innocent file hidden. Those were run again with each question released after its import, and that
import repeated twice. No question came back, and twelve pass (one needs `release --accept-gap` to run at all). In `upgrade-holds-back-new-text-of-corrected-document`
the import then serves the text, but its plain put comes before any question, and is still refused.
