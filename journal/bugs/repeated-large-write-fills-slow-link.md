# Repeats of a large write filled a slow link

- **Found by** a rerun of the script of [large-write-on-slow-link-deposes-leaders](large-write-on-slow-link-deposes-leaders.md) at 3 Mbit/s, which a model ran.
- **It showed** as a write of 10 MB that got no acknowledgment in 105 s, while revocations timed out.
- **Cause.** The entry needs 27 s on the wire, and a gateway waits for 10 s. Each repeat became another entry as large, and timed out in its turn.
- **Fix.** When a bulk write's turn comes, the leader looks for its receipt, and answers from that. Handing the first copy's outcome to the repeats that
  wait would not do: one that came just after it would cross the link again.
- **Test.** `TestRepeatsOfALargeWriteStayOutOfTheLog`.
- **Cost.** A read on the leader's loop for a bulk write whose id may have been used. A revocation still waits for the one copy that is before it in the log.
