# stale-batch-replaces-a-later-correction

**Found by** a model that tested the gate for feeds.

**How it showed.** A person corrected a clause by a put. A rerun of an old batch brought the clause back, with no warning.

**Cause.** The rerun had the very date of its source's last word on the id, which passed.

**Fix.** A word notes that somebody else has overwritten its version. A stale file of that date is then outdated.

**Test.** `TestAStaleBatchReplacesNoLaterCorrection`.
