# A fenced cluster and a standby described stale state

**Found by** an independent check of the fixes, run by a model.

**How it showed.** After a hand-over, `DescribeAccess` named a viewer whom the successor had revoked, and `review` said that no question was open.

**Cause.** The [fix for exports](fenced-cluster-exports-stale-permissions.md) covered only that service's listings.

**Fix.** The calls that describe documents, access, roots, questions and answers have the trait `Describes`, and one interceptor gives them the same refusal.

**Test.** `requireNoListing`, in `TestAStandbyKeepsRestoringAndServesNothingUntilItIsReleased` and each test that calls `requireFenced`.

**Cost.** A fence and a read of one key for each such call. Searches and writes make none.
