# A lift by name put a merge's host in the giver's folder

- **Found by** the work on [lifting stale files](lift-of-stale-file-gives-it-to-other-folder.md), which a model did.
- **It showed** when a feed merged legal's text into a document that a person had filed in personnel. `picket lift doc:NAME` gave it all to legal.
- **Cause.** A pin has one wish for each source, and the guess took the person's. Also, a folder's name or `--source` hid the second folder from the check.
- **Fix.** The guess keeps the folder that it `displaced`. That is listed too, and may be lifted. A lift by name checks all the folders that are listed for its objects.
  Choosing the host's own folder in `closeArrival` was tried first, and changed nothing, since `carryPlacement` runs before it.
- **Test.** `TestPermissionLoadsAndLifting`, through the command.
- **Cost.** Such a document takes the whole row to lift. One that lay in no folder has only the giver's listed.
