# A preview mixed two revisions

- **Found by** a follow-up of leads, which a model ran.
- **It showed** while a grant was made and revoked in turns: 71 of 1,228 previews of that grant were untrue of the snapshot that they named.
- **Cause.** The store tried the write at one revision, and the mirror was copied at a later one. A grant that had been a no-op then seemed to give nobody anything.
- **Fix.** The mirror is copied first. The store says at which revision it tried the write, and the copy is brought up to that from the history. Repeating until the two agree would never end under steady writes.
- **Test.** `TestAPreviewIsTrueOfItsOwnSnapshot`.
- **Cost.** A gateway's one copy is now taken while the store tries the write too, so a listing there may wait longer behind a large preview.
