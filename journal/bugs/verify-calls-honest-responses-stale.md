# `audit verify` called honest responses stale

- **Found by** a follow-up of leads, which a model ran.
- **It showed** after a restart across which all clocks stepped back 8 s.
- **Cause.** Acknowledgments were ordered by time alone. Those that seemed over 3 s old were dropped, but later ones still fell among the earlier responses.
- **Fix.** A chain's acknowledgments count only from the time that the anchors before its first had reached.
- **Test.** `TestALaterChainAcknowledgedNothingBeforeAnEarlierResponse`.
- **Cost.** Staleness is checked more coarsely until the clocks have caught up.
