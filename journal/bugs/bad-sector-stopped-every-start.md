# A bad sector in the newest content file stopped every start

**Found by** a model, with a script on release 0.4.0.

**How it showed.** An index node that had crashed exited at each start, though its peers had all its content.

**Cause.** A file without a listing was read in one piece, and any error ended the start.

**Fix.** After an I/O error it is read by the sector, and what can't be read counts as damage, so only those records are copied again. No listing is saved for such a file, so an error that passes loses nothing.

**Test.** `TestABadSectorCostsOnlyItsOwnRecords` tests the reading. Only the script, which injects the error with strace, has shown the whole start.
