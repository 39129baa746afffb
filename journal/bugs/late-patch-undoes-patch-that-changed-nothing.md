# A late write undid a patch that changed nothing

Found by an independent check of loads, run by a model.

**How it showed.** A value was served after its removal had been acknowledged.

**Cause.** Such a patch neither wrote nor confirmed its document.

**Fix.** It confirms it, as an unchanged load does.

**Test.** `TestAPatchThatChangesNothingOvertakesALatePut`.
