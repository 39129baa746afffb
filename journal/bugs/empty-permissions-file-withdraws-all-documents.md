# empty-permissions-file-withdraws-all-documents

**Found by** a model.

**How it showed.** An empty `acl.csv`, under a standing `--max-removals`, withdrew all of its source's documents.

**Cause.** An empty file was taken for documents whenever its source had any.

**Fix.** Its name decides. One that has no telling name is refused if its source has both kinds.

**Test.** `TestAnEmptyFileOfPermissionsWithdrawsNoDocument`.
