# A receipt after a restore omitted a later backup

An independent check of the operator's reports, run by a model, found it. It had no caveat either.

**Cause.** A restored cluster has only the records of backups up to the restored point.

**Fix.** Every receipt of a restored cluster says that the cluster before it may have later backups. It can't name them: after a backup's restore nothing can, and the records in an archive's later entries are not carried over.

**Test.** `TestARestoredClusterVouchesForNothingThatItCannotKnow`.
