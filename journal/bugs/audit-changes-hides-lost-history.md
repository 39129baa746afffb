# `audit changes` said nothing of lost history

An independent check found it, with the script of this name. A model ran that check.

**How it showed.** It exited with 0 and lacked a grant and a revocation.

**Cause.** Only the start of the kept history was reported.

**Fix.** The response lists the recorded gaps within its range, and the command exits with 1. A question about a moment
within a gap is refused.

**Test.** `TestMovedTextKeepsItsWallsWhenThePermissionStoreGoesBack`.

**Cost.** One more read of each store. Gaps that an earlier release accepted are not known.
