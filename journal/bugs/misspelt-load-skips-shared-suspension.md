# misspelt-load-skips-shared-suspension

- **Found by** the check of imports, which a model ran.
- **How it showed.** A misspelt load didn't share in a suspension, which the other feed then ended.
- **Cause.** Only changes of facts were sent, and no claims.
- **Fix.** It also joins others' restrictions, and leaves the shared grants that it lacks.
- **Test.** `TestARefusedLoadStillSharesRestrictionsAndLeavesSharedGrants`.
- **Cost.** None.
