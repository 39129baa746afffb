# A patch beside an import kept a deleted file served

Found by an independent check of the core, run by a model.

**How it showed.** The import reported a withdrawal that it had not made. A rename got no link, so a later retraction under the old id missed the new one.

**Cause.** The store passes over a withdrawal whose version is not the latest, and a patch makes a version.

**Fix.** From protocol 7, a withdrawal covers the patches of the version that it names.

**Test.** `TestAWithdrawalOutlastsAPatchAndNoPut`.
