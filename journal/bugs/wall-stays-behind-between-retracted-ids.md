# wall-stays-behind-between-retracted-ids

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. A wall stays behind if a feed shifts its record from one retracted id to another, so `--reinstate` serves it.
- **Cause.** Not found. Setting `isFresh` or `bringsText` for such moves changed nothing.
- **Open.** It is what [that work](short-shift-past-numbered-places-serves-retracted-record.md) left.
