# An expiry with an added note missed the new id

- **Found by** an independent check of the connectors, which a model ran.
- **It showed** when a feed expired an old id, and appended a chunk that said so.
- **Cause.** Any other words made the old id another document.
- **Fix.** A dated put also sends the digests of its text without up to two first or eight last sentences. A sample of chunks was ruled out: two claims on one long form would pass for one. An edit within the text still makes another document.
- **Test.** `TestADateWithANoteReachesTheNewID`.
- **Cost.** Up to 100 bytes of log, and three more hashes of its text, for each dated document.
