# A stale replica let repair give up a stand-in's last copy

- **Found by** an independent check of the core, run by a model.
- **It showed** as acknowledged documents that could not be read.
- **Cause.** An index node that hears from no store is still ready, and the controller took that to mean that it had all of its shard's content.
- **Fix.** It must also have reached a revision that was fenced after the last index node fell silent. That revision stands still, so a steady lag holds up no repair.
- **Test.** `TestAStaleReplicaDoesNotVouchForItsShardsContent`.
