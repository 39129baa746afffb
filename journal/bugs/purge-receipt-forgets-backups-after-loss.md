# A receipt forgot the backups whose records were lost

An independent check found it, with the script of this name. A model ran that check.

**How it showed.** It said that no backup had the text, and one did.

**Cause.** Backups are listed in the version store, and nothing recorded that it had a gap.

**Fix.** `release` records the lost time, and each receipt names it in `caveats`.

**Test.** `TestALostPurgeIsFoundOnceTheIndexIsBack`.

**Cost.** A new control key. Gaps that an earlier release accepted are not known.
