# An export of 0.1.1 granted again if the key lacked `audit`

- **Found by** work on [exports in two files](export-of-011-in-two-files-regrants.md), which a model did.
- **It showed** when a key with only `permissions` synced a fresh copy of an export that was replaced under 0.1.1.
  The sync warned, exited with 0, and gave a removed member access again. A sync of the current export gave the same warning.
- **Cause.** 0.1.1 kept no digests of files. Only the history shows that the copy is stale, and reading it needed `audit`.
- **Fix.** Loads call `ListChangesAcrossUpgrade`, which needs `permissions`. If that fails, a changed file that would open anything is stale.
  Treating every key without `audit` in that way would have stopped each night's new hires for 30 days.
- **Test.** `TestAFileThatWasReplacedUnderRelease011IsStale`, and `TestPermissionLoadsAndLifting` for the scope.
- **Cost.** For 30 days after an upgrade or a restore, a key with `permissions` can list the last 30 days' changes to permissions, without authors or times.
