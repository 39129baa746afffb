# upgrade-leaves-spellings-unlinked

- **Found by** an independent check, which a model ran.
- **How it showed.** After an upgrade from 0.1.2, closing the directory's Kim missed a feed's kim.
- **Cause.** Spellings were linked only when a write used them, and a sync sends no unchanged row.
- **Fix.** Steps of the store's upgrade link them, about 20,000 keys at a time, and nest a group's names in the next. They pass over a name that the directory has suspended, which is a leaver's. Linking all in the first write [failed](upgrade-write-copies-every-wall.md). Looking them up at each closing would miss walls on groups.
- **Test.** `TestTheUpgradeJoinsTheNamesThatTheLastReleaseStored`, `TestTheUpgradeOfManyNamesTakesBoundedSteps`.
- **Cost.** A closing reaches the other spelling only once its step has run. A spelling that differs in spaces, and that 0.1.2 had not linked, waits until the user is deactivated or renamed.
