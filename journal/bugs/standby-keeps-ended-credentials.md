# A standby kept credentials that had ended

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as a release that advised `--no-fence`, and then lacked an archived revocation.
- **Cause.** Only the first `restore` sealed its way to the archive.
- **Fix.** Every `restore` does, and `release` tries the environment's credentials for the same endpoint.
- **Test.** `TestACatchUpClosesNoGapOnceTheOldClusterHasRunOn` renews a standby's path. Only the check's script renews S3's credentials.
