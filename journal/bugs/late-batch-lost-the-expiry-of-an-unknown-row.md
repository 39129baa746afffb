# A late batch lost the expiry of an unknown row

**Found by** a model, with a script, while testing the first fixes of 0.4.1.

**How it showed.** Monday's batch, with a new claim and its expiry, was loaded after Tuesday's export. Wednesday's batch was silent about the expiry, and the expired text was served. The feeds' gate had brought this.

**Cause.** The gate skipped the late line, and an expiry was noted only for an id that had a record.

**Fix.** The store gives such an id a placeholder with that expiry, which its first version inherits. The cost: if a second late batch had postponed that date, the claim stays hidden, as a known one would. I kept the fix, since the leak was worse.

**Test.** `TestALateBatchKeepsItsExpiryAndUndoesNoEmptying`.
