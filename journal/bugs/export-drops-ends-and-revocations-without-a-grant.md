# Export drops ends and revocations without a grant

Found by an independent check of loads, run by a model. In a cluster that had imported an export, the next sync let in a user who was revoked or had ended.

**Cause.** The file had no row for either.

**Fix.** It has `viewer_revoked`, `member_revoked`, `viewer_until` and `member_until`.

**Test.** `TestAnExportCarriesRevocationsAndEndsWithoutAGrant`.

The first version missed the import that reads nothing from the store.
