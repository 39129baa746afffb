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

## What is left

Search, integrating, embedding, operating, sizing and the pages about the inside are as they were, and some still speak of earlier releases. Nobody new to Picket has yet tried the manual.
