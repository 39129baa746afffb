# Replicas that had come to differ were never compared

- **Found by** a model that mended a related bug, and listed this as what was left.
- **It showed** as [a revocation that held at some replicas only](replicas-judge-bulk-write-differently.md), for good.
- **Cause.** Nothing checked that equal logs had given equal states.
- **Fix.** After each of the leader's scrubs, all digest their keys and values at one revision. One that is outvoted sets its files aside, as for damage.
- **Test.** `TestAReplicaThatHasComeToDifferIsRepairedByTheOthers`.
- **Wrong guess.** That an emptied replica gets the leader's state. While the log is short it gets the entries, and may differ again. So replicas that see a difference first drop their first entry.
- **Left.** The majority's state need not be the one that was acknowledged. The changelog has the step. Gateways' mirrors [were mended later](repaired-replica-lives-on-in-gateway.md).
