# A repeated `shard add` blamed another command

- **Found by** a check of the journal's own list, which a model ran.
- **It showed** as exit 1, when the killed run's write landed after the repeat had read the placement.
- **Cause.** Any change of the placement was a race.
- **Fix.** After one, the move goes on if the placement is a step of the same move.
- **Test.** `TestAMoveGoesOnAfterAnothersStepOfIt`.
- **Cost.** None.
