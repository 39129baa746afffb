# A gateway that woke from a pause refused with NO_MAJORITY

- **Found by** the journal's own list of gaps, through a script, which a model ran.
- **It showed** in 4 of 7,295 searches, over 20 pauses of 1.5 s.
- **Cause.** A poll's timeout ran on while its own process stood still. After a pause of over 13 s the replicas have also hung up, which failed polls in the same way.
- **Fix.** A call's deadline is put off by as long as its timer was late, and a poll that loses its connection is made once more.
- **Test.** `TestACallersOwnStallDoesNotCountTowardItsTimeout`, `TestAPollOutlivesAConnectionThatTheReplicaHasGivenUp`.
- **Cost.** A timer every 100 ms on each connection that has calls under way. A starved gateway takes longer to refuse.
