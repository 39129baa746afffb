# A deleted old edition closes the current one

Open.

- **Found by** a check of old editions, which a model ran.
- **It showed** when a closed edition was deleted on the day that the current file was renamed. That file was hidden.
- **Cause,** from the code. `matchEarlierParts` takes the edition to have moved to the new name too.
- **Not tried.** Guessing no move into a file that an exact rename explains. That would drop walls too.
