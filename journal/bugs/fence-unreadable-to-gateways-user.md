# The gateways couldn't read a fence that root had written

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as an old cluster that served on after `release`.
- **Cause.** The entry belonged to root, with mode 0600, and a forbidden entry counted as an archive that is away.
- **Fix.** What root writes goes to the owner of the archive's directory. A forbidden last entry counts as a fence, unless the archive's marker is forbidden too.
- **Test.** `TestWhatRootWritesBelongsToTheArchivesOwner`, `TestAnEntryThatCantBeReadIsAFenceUntilItCan`.
