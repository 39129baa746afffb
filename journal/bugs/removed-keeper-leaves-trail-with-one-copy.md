# A trail stayed with one copy for 30 s after its keeper was removed

- **Found by** an independent check of the stores and repair, run by a model, in one recorded run.
- **It showed** as 537 missing entries, when the gateway's disk was emptied 29 s later.
- **Cause.** Any silent node put off all copying for 30 s, in case it was restarting with the copies. The same loss repeats if some unrelated node is down too, so that is the likely cause of the recorded one.
- **Fix.** A copy is put off only for a silent node that had that segment when all last answered.
- **Test.** `TestALostCopyIsPutOffOnlyForASilentNodeThatHadIt`.
