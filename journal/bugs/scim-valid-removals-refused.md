# scim-valid-removals-refused

- **Found by** the check of clients, which a model ran.
- **How it showed.** A large deactivation got 413, and a removal of three selected members 400.
- **Cause.** A user's body had a small limit, and the library's paths join only two comparisons.
- **Fix.** Only the attributes that are kept have that limit, and a selector is read as a filter.
- **Test.** `TestLargeRemovalsAreApplied`.
- **Cost.** A user's body may take 16 MiB.
