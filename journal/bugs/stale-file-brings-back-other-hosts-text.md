# A stale file brought back another host's text

- **Found by** an independent check of the fixes to moves, which a model ran.
- **It showed** when an old draft was restored with a paragraph of a file on another host, which only its grants closed. The draft was served.
- **Cause.** [The guess that text has left another host](file-moved-between-hosts-sheds-wall.md) is among the plan's moves. The check of stale files excused all text of a move's giver.
- **Fix.** A document that is live on another host excuses nothing. The other readers of the plan's moves only close, or first look for the old file on this host's disk.
- **Test.** `TestAStaleFileWithAnotherHostsTextIsRefusedAsOnOneHost`.
- **Cost.** A stale file whose text did come from another host is refused until that host has imported, or `--as-of` is given.
- **See also** [the same on one host](stale-file-takes-back-text-closed-by-grants.md).
