# A state transfer was followed by a warning of a damaged log

- **Found by** an independent check of the watch on closed logs, which a model ran.
- **It showed** as "a closed write-ahead log is damaged or gone" from a healthy replica, after each state transfer.
- **Cause.** A log was watched until it was removed by name, but the old state's directory is removed whole.
- **Fix.** Removing a directory ends the watch on the files under it.
- **Test.** `TestTheLogsOfARemovedDirectoryAreNotMissed`.
- **Cost.** None.
