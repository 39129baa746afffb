# A draft that returns with a new date sheds its wall

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when the oldest dated draft was deleted, and came back after an import with the newest date and all other figures.
- **Cause.** A distant place in a series passes for evidence of another letter (`areFarApart`).
- **Open.** To close it, one deleted report would have to close every later one of its series.
