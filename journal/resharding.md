# Moving partitions, and backups

**Taking partitions in.** The first plan was a second pair of log followers for each set of new partitions. Its
revisions would differ from the first pair's, so a replica would have had no one revision to compare digests at. There
is one follower a store instead. It sets aside the ops of partitions that are loading, and the load replays those newer
than its scan. A start is the same code, with all of the shard's partitions.

**Giving them up.** The plan was to close the shard and open it again. All replicas see the placement change at once,
so all would have been down together. The shard got `Forget` instead.

**Retiring.** Waiting until the retired nodes are empty fails if one of them is dead, and misses a paused gateway that
stages on them later. The command closes the staging epoch, which stops that gateway's commit, and then waits until
every remaining replica covers its partitions at a later revision. It asks the retired shard nothing.

**Backup.** Both stores are scanned to files, and the gateway's own `fence.Pairing` says which later changes close the
pair. Content is fetched a document at a time through the gateway's `fanout`, which checks seals and fails over. That
costs about 100 µs of CPU a document. Batches would be cheaper, and are the next thing to try.

**Restore** writes credentials last, so that no client can write something that the restore then overwrites. It always
seals content again, as the new secret is never the old one.

**Measured** at c38361a and just after, with `picket bench --chunks 1500000 --rate 300` and its default churn, on
shards of two replicas, two threads a process, and a machine at a load of 80:

| step | took | searches meanwhile |
| --- | --- | --- |
| add a third shard | 3.4 s | none failed or partial, no violation in 17,268 answers |
| back up 588 MB | 11.9 s | the same run |
| retire one of three shards | 2.6 s | none failed or partial, no violation in 22,029 answers |
| restore into one shard | 8.5 s | afterwards no violation in 2,354 answers, recall@10 at least 0.98 |

**Under the checker** (`picket chaos --faults none`, staging epoch 1 s). With four adds, four retirements and four
backups in 80 s, 16,696 answers were right and none was partial. That run still failed: the tool reads `cluster.json`
once, waited for the retired nodes to come back, and so never read the data back. A second run three times added a
shard and retired the same one. It passed, read-back included, with 14,800 answers.

Nothing here has been run at full size, across machines, or together with random faults.
