# An id that was loaded after a restore ignored its lost move

**Found by** an independent check's fuzzer of late catch-ups, run by a model, whose last leaks were reduced.

**How it showed.** Both clusters loaded a, and the old one moved it to b, in a closed folder. After a late catch-up and its `check` line, a was still served.

**Cause.** The list withdraws nothing that was put here, and relied on the lost move. But the store turns that into present ids only at a's next put.

**Fix.** The list adds them itself to an id that stays in service.
If a went to a newcomer there, no lost move is listed, so our version is withdrawn if it is [known to have left](replay-after-catch-up-sheds-wall-of-shifted-id.md). Any other is left to the `check` line.

**Test.** `TestALateCatchUpJudgesAnIDThatWasLoadedHereByItsLostMove` and `TestALateCatchUpWithdrawsAVersionThatWasLoadedHereAndLeftItsIDThere`.
