# walls-only-row-takes-unknown-names

- **Found by** a test of imports on the running system, which a model ran.
- **How it showed.** Walls-only rows with unknown names were saved, and protected nothing.
- **Cause.** They weren't counted as restrictions.
- **Fix.** Both names are checked as a wall's are, in the store and in files.
- **Test.** `TestRowsThatBringWallsMustNotBeMisspelt`.
- **Cost.** Such a row needs `allow_unknown` if its names are yet to come.
