# A leader that could not send entries stayed the leader

- **Found by** an independent check of the heartbeats' own connection, which a model ran.
- **It showed** when the leader's host dropped its full-size packets. No revocation could be saved, and no election was held.
- **Cause.** Heartbeats are small, and passed on their connection while the entries' was stuck and could not be made again.
- **Fix.** A heartbeat takes the second connection only while the first is made and its bytes arrive. The transport knows that, since the receiver
  speaks every two seconds while it gets any. Otherwise the heartbeat shares the entries' fate, and Raft elects another leader.
  A time limit on commits was not chosen: it would depose each leader in turn on a slow link or a slow disk. This rule depends on neither.
- **Test.** `TestALeaderWhoseEntriesDoNotArriveIsReplaced`, `TestALinkIsStuckOnlyIfNothingArrives`.
- **Cost.** Such a leader is replaced in about five seconds, not one. A fault that lets new connections be made
  needed [a second rule](leader-with-staggered-stuck-links-stays.md).
