Outdated by [who dates the log](../dating-the-log.md).

# What 0.3.0 archived with a fast clock keeps its dates

Open. It is the rest of [a mended bug](fast-clock-hides-the-archives-gap.md), and ends once the retention has deleted those entries.

- **Found by** an independent check of the operator's tools, run by a model.
- **It shows** as a `restore --to` that stops early. `faults/catch-up/last-releases-fast-clock-misdates-archive.py` has it. By the code, an archive that ends with such an entry also gives too short a gap.
- **Cause.** Those entries have one gateway's time, and their changes one leader's. Nothing in them says which is right.
- **Considered, and not built.** Going by the changes' times alone would restore writes from after the time if the leader's clock was behind, which is handled rightly now.
  Looking ahead for an entry with an earlier date would mend the script's case, but only if the clock was set right before the time to restore.
