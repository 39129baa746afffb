# `audit changes` hid a renumbered claim's past

A model found it, in a check of release 0.4.0.

**How it showed.** A new id's history began with a put, and had nothing of the old id.

**Cause.** It matched one name.

**Fix.** It lists the changes of every id in the purge's walk, and `explain` names those ids for a time before the document had its own. Another document's versions under one of them are left out, but not its permissions.

**Test.** `TestTheAuditFollowsAClaimThroughItsMergesAndItsNewNumber`.
