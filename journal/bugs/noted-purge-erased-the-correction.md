# A noted purge erased the correction

A model found it, in a check of the work on 0.4.1. Release 0.4.0 has it too.

**How it showed.** A purge was noted, and two loads brought the wrong text and its correction. `release` then purged the correction.

**Cause.** The put repeated the purge under its own basis, so the store refused it as older than the text.

**Fix.** The repeat is based on the put's token.

**Test.** `TestANotedPurgeTakesTheFirstPutAndSparesItsCorrection`.
