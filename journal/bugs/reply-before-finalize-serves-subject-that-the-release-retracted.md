# reply-before-finalize-serves-subject-that-the-release-retracted

**Found by** a model.

**How it showed.** Between an upgrade and its finalizing, a reply served a subject that release 0.4.0 had retracted.

**Cause.** Until then a reply takes the marks that the cluster has, and the subject gets its own only with its message's put, in the same import.

**Fix.** Such a reply is put last.

**Test.** `TestAQuotationIsHeldBackBeforeAnUpgradeIsFinalized`.
