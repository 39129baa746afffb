# A deleted claim's typed form walled a new claim

- **Found by** an independent check of moves, which a model ran.
- **It showed** when a walled claim was deleted on the night that another came, and both had `forms/form.md`.
- **Cause.** `score` took any ending of two names for evidence of a move.
- **Fix.** If the old folder is gone, an ending that 16 folders have counts only if the new folder keeps its name or takes another of its files.
- **Test.** `TestARewrittenFormFollowsOnlyARareEndingOrItsFolder`.
- **Cost.** A folder with only such names counts as new if, between two imports, it gets an unrelated name and every file is wholly rewritten.
