# old-purge-erases-text-under-hold-of-same-reason

- **Found by** a check of the earlier fixes to catch-up, which a model ran.
- **It showed** as held versions, put in the restored cluster, that a catch-up erased.
- **Cause.** A purge waited only for holds whose reasons the survivor lacked.
- **Fix.** It waits for any hold on a version that was put here, and for any hold that was placed here.
- **Test.** `TestALateCatchUpKeepsHeldTextAndMembershipsAndNamesTheRest`.
- **Cost.** Such a purge waits, with exit 1, until the hold is released.
