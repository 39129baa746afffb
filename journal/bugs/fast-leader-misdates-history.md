Outdated by [who dates the log](../dating-the-log.md).

# A leader's fast clock misdates the history

Mended for `restore --to`, and open for the audit.

- **Found by** an independent check of the operator's tools, run by a model.
- **It showed** as a `restore --to` without a put from 8 s before, an `explain --at` that denied a served document, and an empty `audit changes`.
- **Cause.** A change has only its leader's time.
- **Fix.** An archive's entry that was written by the time to restore is replayed whole, since most clocks date it. If the entry that is cut has a change
  dated after the entry itself, the restore says that it is done as of the entry before. A backlog's entry takes no time from such a change either.
- **Test.** `TestALeadersClockCutsNoEntryThatWasWrittenByTheTimeToRestore`.
- **Left.** The audit has no second date for a change. Nor has a change within a long backlog, whose false time can still be before its entry's.
  Both need the leader to date entries by its peers' clocks too, which changes the replicas' protocol and was not tried. `faults/cluster/fast-leader-misdates-history.py` shows the first.
