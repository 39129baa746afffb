# purge-erases-refilled-feed-id

Found by a test of the links between versions, which a model wrote and ran.

**How it showed.** A feed renumbered a claim, and gave its old id to another in an earlier batch. A purge of the first erased the second.

**Cause.** A feed's link started at the old id's present version, and always counted as sure.

**Fix.** A record keeps eight bytes of the digest that it replaced, so the link starts at the version that had the text. If neither version matches, the link is doubted, and a purge that would erase by it is refused.

**Test.** `TestAPurgeOfAFeedsDocumentErasesItAndNoOther`.

**Cost.** Eleven bytes in the record of a feed's replaced document. If a document is edited as it is renumbered, its old id must be retracted before a purge.
