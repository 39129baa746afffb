# A run of chaos left its stale file unchecked

- **Found by** `TestAShortRunKeepsEveryPromise`, which a model ran on a busy machine.
- **It showed** as "nothing tested: a stale file of permissions opens nothing", with no violation.
- **Cause.** The readers gave up at the first refusal. After the run's only stale file a gateway was refusing, and the next night then began.
- **Fix.** After a stale or cut file, each case is read until the cluster has answered. No limit or seed changed.
- **Test.** The same one.
- **Cost.** A feed's next night waits for those answers.
