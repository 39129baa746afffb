# old-id-moved-by-hand-opens-host

- **Found by** the design review, which a model ran.
- **How it showed.** Filing a merged leaflet's old id in an open folder opened the whole host file.
- **Cause.** A person's move was forwarded over every link.
- **Fix.** Links have kinds, and only an exact one forwards a move.
- **Test.** `TestAGuessedLinkGivesAFoldersWallsAndNoneOfItsGrants`, `TestALinkOfRelease012GrantsNothing`.
- **Cost.** A link's value holds its kind. Those of 0.1.2 count as guessed.
