# A gateway's fast clock stopped the restored cluster

- **Found by** an independent check of the operator's tools, run by a model.
- **It showed** after a hand-over: the new cluster refused every read, as if its clocks had gone back.
- **Cause.** A restore records the last entry's time as one that has passed, and one gateway's clock dated the entries.
- **Fix and test** are those of [the archive's gap](fast-clock-hides-the-archives-gap.md).
