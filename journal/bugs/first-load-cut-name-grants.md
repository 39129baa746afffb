# first-load-cut-name-grants

- **Found by** the journal's own list of limits; a model wrote and ran the script.
- **How it showed.** A source's first file, cut inside `user:anabel`, granted `user:ana`.
- **Cause.** A first file was trusted, since typed files often lack a final line end.
- **Fix.** The exception is gone, for levels too. Nothing in the bytes tells the two apart: trusting only names that are known, or only those that aren't, each leaves a leak.
- **Test.** `TestANameThatIsCutShortIsNotGranted`, `TestAFirstFileThatEndsInALevelGrantsNothingUnderIt`.
- **Cost.** A typed first file must end its last line. The load says so, and takes the other rows.
