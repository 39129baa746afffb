# A cut file postponed an end

Found by an independent check of loads, run by a model.

**How it showed.** The last row lost its offset, and was read in the zone of the command.

**Cause.** An open last line was doubted only as a new grant.

**Fix.** It postpones no stored end either.

**Test.** `TestNoCutPostponesAStoredEnd`.
