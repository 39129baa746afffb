# A leader whose links stuck in turn stayed the leader

- **Found by** an independent check of [the earlier fix](leader-that-cannot-replicate-stays-leader.md), which a model ran.
- **It showed** when jumbo frames stopped reaching two followers 2.5 s apart. No revocation was saved in 60 s. 0.1.2 didn't have it.
- **Cause.** A new connection counted as flowing. Each link stuck and was made again, out of step, so one follower always had heartbeats.
- **Fix.** A follower that is behind counts as cut off once one connection has died stuck, or three have been reset, until it stores an entry or the term ends.
  A leader with no majority among the rest sends such followers no heartbeats. That also ends the case of a reset at each large message.
  Sending their heartbeats behind the entries would not: they pass on each new connection. Withholding them always would strand a lone follower,
  since Raft repeats entries only when a heartbeat is answered. No rule times the entries, so a slow link still deposes nobody.
- **Test.** `TestALeaderIsReplacedThoughItsConnectionsCanBeMadeAgain`, `TestAFollowerIsCutOffFromALossUntilItsProgress`.
- **Cost.** One needless election, if a follower that was cut off is needed for a majority before it has stored its first entries.
