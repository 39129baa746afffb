# Chaos took a woken gateway's old snapshot for a new one

- **Found by** `picket chaos --duration 30m --seed 4000070`, which a model ran. Its record was lost.
- **It showed** as five `Explain` calls, on all three gateways, that got `HISTORY_GONE` a second after a left-behind fault.
- **Cause.** The checker dated a snapshot by its time. A gateway that is paused after a read's fence answers, when it wakes, with the revisions
  from before and the time of waking. [That is allowed](../../docs/reference/consistency.md#time), and a later time only closes. The pause outlasts
  `history_keep`, so that history was gone. While the restarted store refuses other reads, the load keeps asking about that last answer.
- **Wrong guess.** A restarted replica that lacks history for now. It answers `unavailable` for a gap, and "gone" only below the store's `KeptAfter`.
- **Fix.** A snapshot is also too old if a write that it lacks was acknowledged more than `history_keep` ago. Only `HISTORY_GONE` is excused now, where any error was.
- **Test.** The stories of a woken gateway in `TestEachViolationIsCaughtAndNothingElse`. A build that stalled searches just before the pause, and kept asking about
  slow answers, showed it after two faults in 150 s, with revisions 14.6 and 17.3 s older than their time. Its record has 29 violations by the old rule and none by the new.
  The same seed showed it again at 189eebaa, a second after another left-behind fault. That record too passes by the new rule, which a second reader has checked.
- **Cost.** None. The product is unchanged.
