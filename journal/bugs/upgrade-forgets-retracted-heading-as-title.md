# upgrade-forgets-retracted-heading-as-title

- **Found by** a check of retractions, which a model ran.
- **It showed** when a heading that 0.1.2 retracted stayed the title after its served twin had gone.
- **Cause.** That release cleared the title because a chunk had it, remembered nothing, and erased the heading.
- **Tried.** Judging the stored title again, which fails since the heading is gone.
- **Fix.** Beside an earlier release's marks, a title that a served chunk has is remembered as doubted, which withholds it once no chunk has it.
- **Test.** `TestATitleThatAnEarlierReleaseClearedIsDoubtedOnceNoChunkHasIt`.
- **Cost.** An innocent title in that case is withheld too, though not erased.
