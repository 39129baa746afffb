# Two released standbys both served

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as a revocation at one that didn't hold at the other.
- **Cause.** `release` only remarked that the archive was another's, which no fence could reach.
- **Fix.** It refuses without `--owner-off` or `--no-fence`.
- **Test.** `TestAHandOverWaitsForContentThatTheArchiveLacks`.
