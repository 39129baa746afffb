# Two rows in one frame of a PDF were served as one

**Found** by an independent check of file formats, run by a model. An invoice gave "Roof Wall | 10 20".

**Cause.** Two lines that are drawn a column at a time look like cells that wrap. Only three or more are taken for rows.

**The attempt.** I reasoned that an amount doesn't wrap, and took two lines for rows if a column had a bare amount on each, and no cell went on with a small letter.
An independent check of that, run by a model, cut the ruled row "Not Covered | 2025 2026" into one that says "Covered | 2026", which is worse than the bug.
Asking whether the next word would have fitted doesn't help: a table's columns are as wide as their lines.

**Fix.** [Both show where their lines end.](../readers-do-not-guess.md)

**Test.** `TestPDFShowsTheLinesOfWhatMayBeOneRowOrTwo`.
