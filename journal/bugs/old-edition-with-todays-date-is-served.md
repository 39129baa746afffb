# old-edition-with-todays-date-is-served

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. An old edition that is restored under a new name with today's date, as by `cp`, serves text that has moved to a closed file.
- **Cause.** It can't be told from a new copy of a served file.
- **Open.** It is what [that work](copy-of-live-sibling-is-hidden.md) left.
