# A clean stop in turn waited for a dead replica

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** Two of three replicas didn't serve after a clean stop, though they did after SIGKILL.
- **Cause:** The note was given up for a proof whose holder was stopped next.
- **Fix:** The note stays. Beside a proof, it counts if one holder vouches for it, which voids the proof.
- **Test:** `TestAnyMajorityServesAfterACleanStopInTurn`, `TestCleanRestartsWhileAReplicaIsLost`.
