# A manual of tasks, and a reference for the rules

## The problem

The manual had grown to 65,000 words, with no tutorial and no glossary. Each fix had recorded its exception on the page of its feature, so the page on
permissions explained what a pin does in a load that is in doubt, and never showed how to wall somebody off. Tests ran almost none of its commands.

## The options

| option | for | against |
| --- | --- | --- |
| Shorten each page in place | One page a topic | Shorter pages had been asked for twice before, and they grew, since an exception had no other home. Cutting words, not cases, is what made the language private |
| Write task pages, and delete the cases | The fewest words | Most cases are limits or refusals that still hold. Each would need checking against a test and an error message before it could go |
| Write task pages, and move the cases to `docs/reference/` | Nothing true is lost, anchors keep their names, and the next exception has a home | More words in all, and a rule may stand in two places, once in outline |

The third was chosen. Thirteen pages of about 28,700 words gave way to eight of about 9,100, and went to the reference with little cut but their examples.
**So the reading path is a third as long, and the repository has more words than before.** The reference is as dense as it was, though a glossary now defines its words.

## Commands that run

The pages tell one story on one cluster, so one test runs them all with two starts: the tutorial's, and the recovery's. The commands take 17 s
on six busy cores, and a cluster for each page would repeat the tutorial every time. The test also compares the output that a page shows, since a search that wrongly finds something still exits with 0.

Running the commands corrected five wrong guesses:

- `suspend` takes `user:cleo`, although `search --user` takes `cleo`.
- `retract --chunks` needs `--version`.
- `expire --at` refuses the bare date that `grant --until` and `expires_at` take.
- `requires` refuses a group that has no member yet, so the membership must come first.
- A restore refuses a new cluster without the old one's `--keep-superseded`. The old page said so only after the commands.

The first three are differences between commands that a newcomer will meet too.

No test runs the blocks for S3, sign-in, a purge, a standby, a restore to a time or a catch-up, because of their time or what they need. The last four were run once, with a directory as the archive.

## The second half

Search, integrating, embedding, operating, sizing and the pages about the inside were 27,500 words in 17 pages. They are now six pages of about 7,900 words, and `docs/*.md` has about 18,900.
The aim this time was to cut, and not only move. That held for the console's page, which described what the screen shows, and for whatever a task page now says, which left the reference.
It did not hold for the rest: most of what looked like a rare case was a limit, a refusal or a metric that a user can meet, and a test requires every metric to be listed. The pages on the engines moved whole, because they carry the figures that the performance page cites.

The changelog's five long sections had up to 3,200 words, over half of them upgrade steps and breaking changes, so they couldn't have 400 and keep those.
Those went whole to `docs/reference/upgrades.md`, and each section outlines them and links there. Their lists of fixes were cut, since `journal/bugs` has each.

Reading the recovery page against the reference found what its test couldn't:

- It released a standby with `--accept-gap` and never closed the gap. A standby takes no writes, so the missing revocations can be repeated only after a `restore` without `--standby`. That sequence was then run.
- The warning that a drill stops the live cluster came after the commands that stop it.
- It left out that `picket lost` gives up what only that host's gateways had seen, and that a catch-up needs the index nodes' disks for later text.

Writing the search page corrected one more wrong guess: a search for a document's id finds nothing, unless its text, title or metadata has the id too.

## What is left

The manual's test runs the search page too, which adds no start. It doesn't run integrating's commands, which need curl, or deploying's, which take 35 s. Both were run once.
Nobody new to Picket has yet tried the manual. The reference is as dense as it was.
