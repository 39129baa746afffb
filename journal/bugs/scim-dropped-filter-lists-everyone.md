# scim-dropped-filter-lists-everyone

- **Found by** the follow-up of leads, which a model ran.
- **How it showed.** A filter with a bare `;` or `%` listed every user.
- **Cause.** The query's errors were dropped.
- **Fix.** A malformed query is refused.
- **Test.** `TestARequestThatWouldBeMisreadIsRefused`.
- **Cost.** None.
