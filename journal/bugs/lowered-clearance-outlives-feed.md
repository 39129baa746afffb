# lowered-clearance-outlives-feed

- **Found by** the check of imports, which a model ran.
- **How it showed.** A clearance that a person had lowered stayed when its feed withdrew it.
- **Cause.** Lowering made it the person's grant.
- **Fix.** It remains the feeds'.
- **Test.** `TestALoweredClearanceEndsWithItsFeed`.
- **Cost.** Clearances lowered under 0.1.2 remain the person's.
