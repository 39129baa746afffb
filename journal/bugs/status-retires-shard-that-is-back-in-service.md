# Status retired a shard that was back in service

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** Half of the documents were lost.
- **Cause:** Only one operator's directory knew that an interrupted retirement had reached its last step.
- **Fix:** That step is first recorded in the placement, and no later placement may use the shard.
- **Test:** `TestNoPlacementBringsBackARetiredShard`.
