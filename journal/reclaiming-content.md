# When an index node may delete content

**Problem.** Disks must not grow for ever, and each way of freeing them can lose the only copy of something.

**Dead content.** One read of the version store, at one revision, must show the blob's epoch closed and its document
not naming it. The node's own tables could answer for its own partitions. They only pick the suspects, so that there
is one path for owners and stand-ins alike, and a bug in the hints can't delete anything. Each blob carries the
history that it was staged under, and no other history can condemn it: wiped stores name nothing.

A copied blob is tagged with the epoch of the moment. Epoch 0 would have been simpler, but a lagging replica of the
store, from before the commit, would then have shown it as dead.

**Handed-over content.** "Delete once the owner has it" fails when a partition moves away and back:

1. X asks Y, the owner, and Y has it. X is paused.
2. The partition moves back. Y asks X, which still has it, and deletes.
3. X wakes and deletes.

So an owner vouches only under the asker's generation of the placement, after reading the blob back, and the asker
deletes under its lock only if that generation is still its own. In step 3 it no longer is. This is reasoned and
has tests of its parts (f8fb288); it was not model-checked.

**Backups.** Copying content and then chasing the log until nothing is missing might never end under churn. A lease
on each index node is lost at a restart. A pin in the version store won: the same read that condemns a blob sees it.

Seen on a running cluster, after two shards were added and one retired under churn: a replica's content went from
472 MB to 204 MB within three minutes, with the default epoch.
