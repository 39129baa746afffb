# upgrade-leaves-spellings-unlinked

- **Found by** an independent check, which a model ran.
- **How it showed.** After an upgrade from 0.1.2, closing the directory's Kim missed a feed's kim.
- **Cause.** Spellings were linked only when a write used them, and a sync sends no unchanged row.
- **Fix.** The first permission write after the upgrade that copies no restrictions links them all, and turns 0.1.2's one-way links into spellings.
- **Test.** `TestTheNamesThatTheLastReleaseStoredAreJoined`.
- **Cost.** That write reads every record and user name, once, in a store that has a directory.
