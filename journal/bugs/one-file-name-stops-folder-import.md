# One name stopped the import of a folder

- **Found by** an independent check of the connectors, which a model ran.
- **It showed** with `--folders` and a path of over 512 bytes, or one in Latin-1. Deleted files stayed served.
- **Cause.** The file's parent row was refused, and with it the import. The move of a folder to such a name would have been too.
- **Fix.** Such a file gets no rows and such a folder no move. The file is named with the unreadable ones.
- **Test.** `TestANameThatCanBeNoIDStopsNoOtherFile`.
- **Cost.** None.
