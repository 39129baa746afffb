# A folder key's sync saves no wall while the version store is down

Open, with no attempt: it was found too late for a fix to be checked.

**Found** by an independent check of the fixes, run by a model.

**Cause.** To find what lies outside its folders, the load calls `DescribeAccess`. For a key with the scope `documents` that reads holds from the version store, and asks it whether the cluster is fenced. A fix must do without both.
