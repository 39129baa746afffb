# A damaged last entry stopped the archive, but not the writes

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as a restore without any write since a power cut.
- **Cause.** The gateway wouldn't write past what might be a fence, but served.
- **Fix.** It serves nothing either, and `status` fails, until the entry is back or the archive is stopped.
- **Test.** `TestAnEntryThatCantBeReadIsAFenceUntilItCan`.
