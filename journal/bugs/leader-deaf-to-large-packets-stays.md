# A leader that large packets didn't reach stayed the leader

- **Found by** an independent check of nodes that half fail, which a model ran.
- **It showed** when packets over 4,000 bytes to the leader were dropped. One repeated write of 200 grants blocked its gateway's revocations.
- **Cause.** Followers' answers are small, so Raft saw nothing wrong. Revocations shared the connection on which the write stuck.
- **Fix.** A client whose write has waited a second probes the leader on a connection of its own. If a small probe is answered, the connection then dies
  stuck under one of 10 KiB, and a majority of the replicas answer such a probe, it asks the leader of that term to give way. The leader sends
  nothing of Raft's for 3 s. The leader can't tell by itself: no byte of the write may reach it. Raft's transfer of leadership would be quicker,
  but drops proposals while it lasts, which only a stopping replica has been simulated with. Lost messages are simulated throughout.
- **Test.** `TestALeaderThatLargeMessagesDoNotReachIsReplaced`, `TestALeaderStaysIfAClientsLargeMessagesReachNobody`.
- **Cost.** Writes wait for up to about fifteen seconds, since [one round of probes proves too little](lossy-gateway-deposes-healthy-leader.md).
  While writes are late, a gateway sends 10 KiB a second. A fault on only one gateway's path costs an
  election too. The old leader's log names the cause, and status doesn't.
