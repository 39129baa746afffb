# wall-stays-behind-between-retracted-ids

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. A wall stays behind if a feed shifts its record from one retracted id to another, so `--reinstate` serves it.
- **Cause.** Not found. Setting `isFresh` or `bringsText` for such moves changed nothing.
- **Ended** when [feeds began to declare their moves](../feeds-declare-moves.md), which names the test that has taken its script's place.
