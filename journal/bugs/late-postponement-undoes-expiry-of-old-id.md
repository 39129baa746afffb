# A late postponement undid an expiry of the old id

- **Found by** an independent check of late writes, which a model ran.
- **It showed** when an abandoned `expire --never` of the new id arrived after a repeated expiry of the old one.
- **Cause.** An expiry that changed nothing at the new id left no revision there.
- **Fix.** It always does.
- **Test.** `TestAnExpiryOfAnOldIDThatChangesNothingOvertakesALatePostponement`.
- **Cost.** None.
