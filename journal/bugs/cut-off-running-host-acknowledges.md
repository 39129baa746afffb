# A cut-off host that kept running acknowledged revocations that were lost

- **Found by** an independent check of the hearing, which a model ran.
- **It showed** when a host with both stores and the gateway was cut off, and its nodes were moved with copies of their disks.
- **Cause.** Only a majority that starts holds a hearing. Promise 10 excepts an old majority that the operator has affirmed to be off, but `move` asked nothing.
- **Fix.** `move` refuses to leave most of a store's places behind while a process may run at one, until the operator affirms them off.
  The old side itself can't be mended: it sees exactly what it would if the index nodes were paused and nobody had moved anything, and then it must take revocations.
  A lease from the index nodes would stop revocations whenever those are down, and would fail on a host that has one.
  An address that refuses connections needs no affirmation, since what starts there later holds a hearing. That keeps the usual move of a stopped node as it was.
  A firewall that rejects looked the same, which was [mended later](move-takes-reject-for-stopped-node.md). A false affirmation remains a hole.
- **Test.** `TestAMajorityThatMayStillRunIsMovedOnlyOnceAffirmedOff`. The first script demanded that the move succeed unasked, so it was replaced by one that accepts a refusal.
- **Cost.** Such a move takes up to 2 s longer, and a script that makes one needs `--hosts-off`.
