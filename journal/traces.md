# Four exact rules in place of guesses

**Problem.** The importer guessed from likeness which file came from which. Two passes over its thresholds took the list of open bugs from 38 to 71.
Of those, 48 were its guesses: 21 leaks and 27 hidden files. They couldn't all be mended, since six pairs of tests demanded opposite results of one history.
"Quill has cancer." leaves a deleted file and turns up in another, and so does "Thanks for waiting."

**Decision.** Follow what is exact, close on the rest, and ask. [The manual](../docs/reference/importing.md#restrictions-follow-text) has the rules, and
[the review queue](review-queue.md) the questions. Each rule is one file of `importer/tree`, and only adds to one list of links.
That package went from 6,914 lines to about 4,550. The rest of the importer grew by about 100, and [the cache](import-cache.md) adds 1,100.
Likeness is left in two places: whether a root has moved, and the duplicates that release 0.1.0 made.

## Options

These are from models, on 2,149 nights of three public git histories with 10% of files restricted, and on generated form letters. A person answers each morning.
Wrong holds are for 1,000 changed files.

| design | renames missed, of 705 | moves missed, of 200 | wrongly held | form letters: renames missed, of 291; wrongly held |
| --- | --: | --: | --: | --- |
| only declared or exact identity | 121 | 158 | 0 to 2 | 14; 0 |
| ask about every loss of text | 0 | 0 | 270 to 502 | 0; 435 |
| restrictions follow every copy | 0 | 0 | 6 to 22 | 14; 62 |
| **these rules** | 0 | 0 | 4 to 10 | 0; 76 |

## Rates

I replayed the Markdown files of [kubernetes/community](https://github.com/kubernetes/community) (Apache 2.0) through the real importer and stores: 596 nights from January 2017 to
February 2019, with 3,894 changed files and 680 at the end. Every changed file got a new inode. Git's renames were the truth, and a share of the new files got one of 50 walls.

| walled | answers | walled renames missed | questions | other files held | files with another's wall at the end |
| --- | --- | --: | --: | --: | --: |
| 10% | each morning | 0 of 35 | 78, on 41 nights | 102 | 7 |
| 10% | none | 0 of 35 | 143 | 216, of which 6 waited unloaded | 181 |
| 30%, first 400 nights | none | 0 of 101 | 131 | 147, of which 15 waited | not counted |

- That is **26 holds for 1,000 changed files, against the model's 4 to 10**. Of the 102, 59 were for moved text, 39 for old editions and 4 for missing files.
  Text that really moved counts among them, since git doesn't label it. I didn't sort them by hand.
- I stopped the third run. Its fifth hundred of nights had taken over twice as long as the first four. The one stack that I took was in the permission store, comparing
  the paths of provisional restrictions. A queue that nobody works costs time too.

## Why the model missed renames unattended

It missed 14 of 1,848. I read its code and didn't run it again, so this is a reading. It credited a restriction to a successor for one night without storing it there,
so the successor's next rename had nothing to pass on. The prototype also let the first suspect end the search for a missing file. Here a provisional restriction
passes on like any other, and a suspect ends nothing. `TestRestrictionsPassOnWhileNobodyAnswers` and the twin check both.

## Where I went past the design

| choice | without it |
| --- | --- |
| A file shows that a trace is open only if it has no restriction that the taker lacks | An expiring or walled file would excuse a copy that has neither |
| A taker's provisional wall excuses no link | One release would open text that a second giver should keep closed |
| A successor's inherited traces need no check only if it has no new readers | What its predecessor had taken from others would reach more people |
| A file that rule 1 has identified succeeds no other | A renamed file that gained one sentence ended the search for a missing one |
| Each of several files with one text gives to each newcomer | Without inodes, two twins could swap walls |
| The homes of an old edition are only the files that an import saw take the text | Every file with a shared footer would count as one |
| `--by-path` must hold for both roots | A wall could be shed by moving text into such a root |

## The prototype's four gaps

- **A second copy of a scan.** A file without text lists its heirs, and they follow moves.
- **An old edition with a typo.** It is known by the loser's other traces, whatever it has of its own.
- **An old edition while a shard is down.** An unread file counts as still having the trace.
- **An interrupted import ended with other walls.** Links are recorded as transfers before any put, and the next import resumes them. Takers of one import are not each other's givers.

## What I got wrong

- A swap that was interrupted looked finished, and a file's `moved_to` could name a place that it had left. The twin found both.
- A file that waited for an answer went stale meanwhile, and then stopped the whole import. Only the real history showed that.
- The cache knew no traces of a root that release 0.1.0 had loaded, so the first import after it served retracted text. An end-to-end test of that upgrade caught it.
- A copy of short sentences brought nothing, so an edited copy of a retracted list was served. A check of the converted tests, which another model ran, found it.

## What it costs

- Innocent files are closed until somebody answers. Ten scripts demanded that such a file be served unasked. `TestAnInnocentFileIsListedAndServedForGoodAfterOneRelease`
  and `TestASharedLogoPairsFoldersOnlyAsAQuestion` replace them, and about 30 tests of innocent files now demand a listed question.
- A wall no longer follows text that an unwalled file already serves to the same viewers.
- The script `part-of-retracted-file-is-served` no longer gets past its own precondition. Its second case makes a new `old.txt` while its first case's is missing, and rule 3 closes
  that. `TestAPartThatIsCopiedBeforeItsFileIsDeletedKeepsItsRestrictions` replaces it.
- `retracted-table-cell-is-served-again` and `retracted-paragraph-returns-under-new-heading` stop likewise. Their later cases bring an earlier case's retracted sentence in a new file, which is now held back.

## What long histories showed

The twin's 60 usual seeds passed, while 11 of 1,000 failed at 15 nights, and 10 of the next 1,000. Most of those were the twin's own errors: it forgot what an interrupted import had
done, and what a kept question leaves on an id. Five faults were the system's.

- A part of a wholly retracted file brought no expiry. Naming the giver in `moved_from` would retract all of the taker, so between files `text_from` now carries expiry.
- A file that replaced the target of an interrupted move counted as its successor, and so was no suspect of a missing file.
- A giver that a command wrote only for its cut counted as giving retracted text over any old link, which made another question's restriction permanent.
- A file that waited at an id which another had left had no question.
- Keeping one giver of a waiting file made the wait permanent, and so hid the other givers' questions.

One is left, in seed 2416. Once the last wait at such an id is released, its other restrictions aren't listed until the next import loads the file. Nothing is served there meanwhile.
