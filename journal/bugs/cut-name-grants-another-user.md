# cut-name-grants-another-user

- **Found by** the journal's own list of limits; a model wrote and ran the script.
- **How it showed.** A file cut inside `user:anabel` granted `user:ana`.
- **Cause.** The row passed unless a longer name was known, or a sync's file had had a line end.
- **Fix.** A new last row that ends in a name grants nothing. That holds for [a source's first load](first-load-cut-name-grants.md) too.
- **Test.** `TestALaterFileThatEndsInANameGrantsItNothing`.
- **Cost.** A feed with no final line end must add one, or pass `--complete`. An import of such a file reads the store once more.
