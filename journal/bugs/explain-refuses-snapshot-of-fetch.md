# `explain` refused the snapshot of an export

- **Found by** a follow-up of leads, which a model ran.
- **It showed** with the token that `audit who` prints for `FetchDocuments`.
- **Cause.** That entry has a point of the version store only, and no time.
- **Fix.** The printed token has the response's time, by which `explain` finds the permissions.
- **Test.** `TestExplainTakesTheSnapshotOfAnExport`.
- **Cost.** None.
