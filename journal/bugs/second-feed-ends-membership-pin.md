# second-feed-ends-membership-pin

- **Found by** a test of imports on the running system, which a model ran.
- **How it showed.** The directory added and removed a revoked member, and HR's unchanged file then granted her.
- **Cause.** That of second-feed-ends-clearance-pin.
- **Fix.** The same, for grants and memberships.
- **Test.** `TestTheStoreFollowsItsTable`.
- **Cost.** HR's row is listed as held back even while the other feed grants it.
