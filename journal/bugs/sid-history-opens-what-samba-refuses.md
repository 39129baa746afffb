# SID history opened what Samba refuses

A model found it.

**How it showed.** A file allowed only a SID in ana's `sIDHistory`. Samba refused her, and Picket served her.

**Cause.** Only Windows puts the history in a login. It had been tested with scripted entries alone.

**Fix.** History grants only if the controller names no vendor, as Windows doesn't. Elsewhere it brings walls, and is listed. Taking it from all would have closed the files of every migrated Windows domain.

**Test.** `TestWhatSambaLeavesOutOfALoginGrantsNothing`, in `directory/logins_test.go`.
