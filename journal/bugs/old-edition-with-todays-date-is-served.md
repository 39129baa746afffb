# old-edition-with-todays-date-is-served

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. An old edition that is restored under a new name with today's date, as by `cp`, serves text that has moved to a closed file.
- **Cause.** It can't be told from a new copy of a served file.
- **Why likeness could not mend it.** It is what [that work](copy-of-live-sibling-is-hidden.md) left.
