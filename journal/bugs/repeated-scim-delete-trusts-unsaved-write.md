# A repeated SCIM deletion could get 404 from a write that wasn't saved

**Found by.** A lead from reading the code.

**How it showed.** Only in a test whose store has the deletion and can save nothing. It was not shown on real processes.

**Cause.** A read returns what one replica has applied, which a later fence need not cover.

**Fix.** A deletion answers 404 only after an empty write has been acknowledged.

**Test.** `TestARepeatedDeletionFindsNothingOnlyOnceThatIsSaved`.
