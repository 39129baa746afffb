# An idle cluster missed that its clocks went back

An independent check of backups and archives, run by a model, found it. An expired document was served again.

**Cause.** Only writes record the time, and an idle cluster made one a minute.

**Fix.** A gateway makes a write within half a second of each expiry or end, unless others are being made.

**Test.** `TestAnIdleClusterRecordsThatAnExpiryHasCome`.
