# one-of-three-missing-drafts-redated-sheds-wall

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. A draft sheds its restrictions if all its figures change, it is named like another letter, and it comes a night after it and two others went.
- **Cause.** `areManyAway` takes it for a new letter after a clear-out. It was closed before the rule for [alike files](../alike-files.md), which mended commoner leaks.
- **Why likeness could not mend it.** It is what [that work](draft-redated-after-a-gap-sheds-wall.md) left.
