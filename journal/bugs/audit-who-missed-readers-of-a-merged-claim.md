# `audit who` missed the readers of a merged claim

A model found it, in a check of release 0.4.0.

**How it showed.** After two merges into one claim it left out readers, and exited with 0.

**Cause.** The audit had its own rules for ids, by which any arrival replaced the document that was there.

**Fix.** It takes the walk that a purge does, and its own rules are deleted.

**Test.** `TestTheAuditFollowsAClaimThroughItsMergesAndItsNewNumber`.
