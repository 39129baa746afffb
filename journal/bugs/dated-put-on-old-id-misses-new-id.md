# A dated put on an old id missed the new id

- **Found by** a check of the forwarding of expiries, which a model ran.
- **It showed** when a program put an old id with a past expiry, or put it unchanged before a feed expired it.
- **Cause.** Only loads named a date to forward, and a plain put had no digest.
- **Fix.** A plain put names its date, and has a digest of its words. See [the options](../a-feeds-move.md).
- **Test.** `TestADateOnAnOldIDReachesTheDocumentByAnyWrite`.
- **Cost.** One scan for links for each dated put.
