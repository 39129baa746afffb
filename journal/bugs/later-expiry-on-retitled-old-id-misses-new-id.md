# A later expiry on a retitled old id missed the new id

- **Found by** a check of the forwarding of expiries, which a model ran.
- **It showed** when a feed changed an old id's title one night, and expired it the next.
- **Cause.** The store knew only the digest of a whole document, so a new title made it another one.
- **Fix.** Every version has a digest of its words, and a link remembers those that moved. See [the options](../a-feeds-move.md).
- **Test.** `TestADateOnAnOldIDReachesTheDocumentByAnyWrite`.
- **Cost.** 11 bytes in each record, and a hash of each put's text. Renaming a document of 0.1.2 with an edit reads it from its shard once.
