# A replaced replica unseated its successor

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** A store of five stayed down with four replicas up.
- **Cause:** Each start of the replaced process raised its number, and a peer that had slept through the repair passed that on.
- **Fix:** No incarnation of an earlier place is newer than one of a later place, and none can renumber itself past one.
- **Test:** `TestAReplacedReplicaDoesNotUnseatItsSuccessor`.
