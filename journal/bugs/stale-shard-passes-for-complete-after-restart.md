# A stale shard passed for complete after a restart

An independent check of the index, run by a model, found it. A shard that was 40 s behind gave complete answers once the stores and the gateway had restarted.

**Cause.** When nobody could say what the stores had 30 s ago, nothing was due.

**Fix.** All that the stores had when the gateway first saw them is then due.

**Test.** `TestAWriteOfUnknownAgeIsDue`.
