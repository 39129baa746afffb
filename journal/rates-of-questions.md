# How often the importer asks, on real histories

**The question.** The four rules hide a file whenever they aren't sure. The design's model promised 4 to 10 wrongly held files for 1,000 changed, and missed 14 of 1,848 renames when nobody answered.
What does the real importer do?

**The method.** `internal/lab/imports/replay_history.py` imports each day of a git history's Markdown files into a real cluster, with new inodes. One file or smaller folder in ten, or three, gets a wall,
a level, a retraction or an expiry. The histories are [github/site-policy](https://github.com/github/site-policy) to b9578b5, 148 nights with 1,063 changed files, and
[18F/handbook](https://github.com/18F/handbook) to c220f938, 1,256 nights with 5,672. Nothing of either is in this repository. rust-lang/rfcs had too few renames to be worth its time.

The truth is rough, and no person judged it: git's renames at 40% alike, and sentences of 60 letters that one file alone had and that enter another as they leave. Answered daily, a script keeps what that
confirms and releases the rest. A question counts once for each night on which its giver holds another file. Each row is one run with one seed, so differences between rows are partly chance.

| history | restricted | answered | questions | files held | held, unrelated | renames missed | moves missed | more restricted than the truth, at the end |
| --- | --: | --- | --: | --: | --: | --: | --: | --: |
| site-policy | 10% | daily | 45 | 38 | 14 | 0 of 4 | 0 of 1 | 2 of 61 |
| | | never | 198 | 70 | 28 | 0 of 4 | 0 of 1 | 20 of 61 |
| | 30% | daily | 143 | 56 | 26 | 0 of 16 | 0 of 8 | 6 of 61 |
| | | never | 314 | 98 | 44 | 0 of 16 | 0 of 8 | 25 of 61 |
| handbook | 10% | daily | 100 | 81 | 17 | 0 of 437 | 0 of 112 | 86 of 247 |
| | | never | 174 | 97 | 28 | 0 of 312 | 0 of 87 | 132 of 247 |
| | 30% | daily | 157 | 111 | 27 | 0 of 646 | 0 of 141 | 143 of 247 |
| | | never, first 1,000 nights | 334 | 156 | 35 | 0 of 615 | 0 of 127 | 185 of 207 |

The three rates are for 1,000 changed files. A rename or move counts if it owed the new id a restriction, and is missed if that id is loaded without it. The last run was stopped for its slowness.

## What it shows

- **Nothing was missed:** none of 2,050 renames and 485 moves, answered or not. 947 of those renames were unattended, which is where the model missed some.
- **More is held than the model said.** With 10% restricted and daily answers, 14 and 17 unrelated files in 1,000 are held, against its 4 to 10. It left out the files that share three long sentences
  with their giver, and we count them. We didn't measure how much of the gap that explains.
- **Most held files are related** in the handbook, which was reorganised several times with small edits. Without inodes each such rename is a question. Moved text gives 55 to 75% of all pairs.
- **Cells of 12 letters add little.** Of 2,630 held files, 53 were held only by a cell that is no sentence: 2%, or 1 to 3 for 1,000 changed files. These are histories of prose. A share of registers would have more.
- **Unattended, the share closes.** A third to nine tenths of the files end more restricted than they should be. Files with over 16 givers wait unloaded, and the import then exits with 1: on 3 and 26 of
  site-policy's nights, and on 176 and 470 of the handbook's. With daily answers it failed on 2 nights in all. Those imports also slow down, to seconds for 200 files, and `picket review --json` took over 20 s for 2.8 MB of questions in an earlier run.
- **Daily answers don't keep the handbook clean either.** The script keeps a folder's question whenever one file was renamed into it, which makes that wall permanent for the whole folder. Another run, at 30%, ended with 153 of 247 files beyond the truth.
  None was still listed. The script's keeps of related pairs account for 60: 39 on a folder and 21 on the file. The other 93 we didn't trace. The script also keeps by holder, which answers every
  question about that file, unrelated givers' too. That happened to the first file that we couldn't account for. We saw no release fail, but haven't ruled that out.
- Ten imports of the last run were refused as stale, as a revert is, and were repeated with `--as-of`.

## What went wrong in measuring

- A first run showed one exact rename that lacked five walls. The script compared the new id with the truth, but one of its own releases can have lifted those from the old id. It now owes only what the old id had
  on the night before, and that rename is no longer a miss.
- A front matter that is no YAML failed every night, so the script strips them all. Up to 10 of the handbook's files are not loaded at the end; we take most for redirects that have no other text.
