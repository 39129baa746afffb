# A large write on a slow link deposed each leader

- **Found by** a follow-up of leads, which a model ran.
- **It showed** as a write of 10 MB that was not saved in 61 s and 28 terms, at 20 Mbit/s.
- **Cause.** Heartbeats waited behind the entry, on the same connection.
- **Fix.** Heartbeats and greetings have a second connection. Raft repeats an append to a follower that it is probing after each heartbeat, so a large one is
  now repeated without its entries until the follower has answered.
- **Test.** `TestALargeWriteCrossesSlowLinks`, `TestALargeAppendIsNotRepeatedUntilItIsAnswered`.
- **Cost.** One more connection from each replica to each peer. A revocation still waits for an entry that is before it in the log: 5.7 s in the script.
