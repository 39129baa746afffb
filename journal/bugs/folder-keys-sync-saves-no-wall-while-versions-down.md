# A folder key's sync saved no wall while the version store was down

**Found** by an independent check of the fixes, run by a model.

**How it showed.** The sync hung until its job's time limit, and the walled user read once the store was back.

**Cause.** To find what lies outside its folders, the load called `DescribeAccess`, which read holds from the version store, and asked that whether the cluster was fenced.
Reading the code showed a second cause: only that store can say that an id in no folder is unused, so one row about a new subfolder held up the whole write, whatever the key's scopes.

**Fix.** `DescribeAccess` takes `permissions_only`. A folder key's load that finds the version store silent first makes a pass that only restricts what is filed in its folders, and then runs again as before.
An import with documents learns of its key's confinement before it writes its walls.

**Test.** `TestAFolderKeysLoadRestrictsWhileTheVersionStoreIsDown`, seen to fail, and the finder's script.

**Wrong guess.** That leaving out the unfiled ids whenever the store is silent would do. A load whose names are all known runs only once, so it would have lost those rows.

**Cost.** One more `CheckNames` for each load by a folder's key. During an outage, its moves and grants come 5 s later.
