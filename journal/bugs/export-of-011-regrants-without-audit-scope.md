# An export of 0.1.1 grants again if the key lacks `audit`

Open.

- **Found by** work on [exports in two files](export-of-011-in-two-files-regrants.md), which a model did.
- **It showed** when a key with only `permissions` synced a fresh copy of an export that was replaced under 0.1.1.
  The sync warned, exited with 0, and gave a removed member access again. A sync of the current export gave the same warning.
- **Cause.** 0.1.1 kept no digests of files. Only the history shows that the copy is stale, and reading it needs `audit`.
- **Why it stays.** No fix was tried, beyond the warning and an upgrade step that asks for the scope.
