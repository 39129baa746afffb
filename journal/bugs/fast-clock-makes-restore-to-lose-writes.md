# A gateway's fast clock made a restore to a time lose writes

- **Found by** an independent check of the operator's tools, run by a model.
- **It showed** as "Done, as of" the time asked for, without a put from 8 s before it.
- **Cause.** The replay ends at the first entry that is complete until that time, and one gateway's clock dated the entries.
- **Fix and test** are those of [the archive's gap](fast-clock-hides-the-archives-gap.md).
