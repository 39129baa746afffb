# Followers waited for a dead replica's history

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** A gateway and an index node never caught up.
- **Cause:** They were told to scan only once every peer had refused the history, which a silent one never does.
- **Fix:** Silence counts too.
- **Test:** `TestFollowersDoNotWaitForHistoryThatOnlyADeadReplicaHas`.
