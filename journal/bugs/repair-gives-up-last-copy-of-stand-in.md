# Repair gave up a stand-in's last copy

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** Eleven acknowledged documents were lost.
- **Cause:** The controller looked only at the node's own shard.
- **Fix:** A voter is replaced only while every other shard has a sound replica.
- **Test:** `TestAVoterKeepsItsPlaceWhileAnotherShardMayLackContent`.
