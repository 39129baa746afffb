# A leader's fast clock hid a catch-up's gap

- **Found by** an independent check of the operator's tools, run by a model.
- **It showed** after a catch-up from a minority: the named gap began after a lost revocation, which was then served.
- **Cause.** The gap began at the time of the log's last entry, which is the leader's alone.
- **Fix.** It begins no later than the survivor's time floor, which most clocks had passed when a write in that log was sent. With no floor, it begins at the backup.
- **Test.** `TestALeadersClockDoesNotShortenACatchUpsGap`.
- **Cost.** The gap can be longer, by the time since the last write through a gateway.
