# `moved_from` left walls behind

- **Found by** the check of imports, which a model ran.
- **It showed** when a feed renumbered a claim, and the walled user read it.
- **Cause.** Restrictions were copied only for files in folders.
- **Fix.** The importer copies them for each `moved_from` before the put, until the link is stored. See [the options](../links-between-files.md).
- **Test.** `TestMovedFromCarriesWallsOnce`.
- **Cost.** A feed with `moved_from` needs the scope `permissions`. A program that calls `PutDocuments` itself must send `copy_restrictions`.
