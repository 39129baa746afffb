# A short stall let an abandoned write in

- **Found by** an independent check of late writes, which a model ran.
- **It showed** when a gateway was paused for 0.4 s with a bare grant unread, behind a proxy.
- **Cause.** A stall counted from 500 ms, though a caller may give up after 250.
- **Fix.** The two limits are one.
- **Test.** `TestAStallCountsOnceACallerMayHaveGivenUp`.
- **Cost.** After such a stall, an overtaken bare write is `unavailable`, and must be sent again.
