# A pause of the version store made a sync refuse its own file

- **Found by** an independent check of [an earlier fix](sync-removal-waits-for-version-store.md), which a model ran.
- **It showed** in a sync with `--max-removals` whose last rows had left. It removed them, and then refused the file as cut. No release had it.
- **Cause.** That flag accepts a lost end only while there are removals, and the first pass had made them all.
- **Fix.** Before it removes anything, the first pass shortens the lost end in the note to two rows. Those put a sync in doubt, and refuse none.
- **Test.** `TestASyncThatMeetsAPauseEndsAsOneThatDoesNot`.
- **Cost.** None that is known.
