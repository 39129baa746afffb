# upgrade-leaves-spellings-unlinked

Open.

- **Found by** an independent check, which a model ran.
- **How it showed.** After an upgrade from 0.1.2, closing the directory's Kim missed a feed's kim.
- **Cause.** Spellings were linked only when a write used them, and a sync sends no unchanged row.
- **Tried.** The first permission write after the upgrade linked them all. With 45,000 users in walled teams that write [could never be saved](upgrade-write-copies-every-wall.md),
  and it gave a newcomer a leaver's suspension (`upgrade-gives-newcomer-leavers-suspension`). It was undone. It needs bounded steps of the store's upgrade, and to pass over deleted users' names.
