# A purge's receipt missed copies that no record named

- **Found by** the check of holds and audit, which a model ran.
- **It showed** as a receipt that called every node erased, while other shards' files had the text for two more minutes.
- **Cause.** The receipt asked about a list of ids. A copy that was dropped earlier, or staged and never committed, has a random id that no record lists.
- **Fix.** A node calls a purge done only once a sweep has begun since it applied the purge, and every blob that this sweep found unnamed is erased or has been named (`index/unnamed.go`). See [the options](../receipts-and-unnamed-content.md).
- **Test.** `TestAReceiptIsTrueOfCopiesThatNoRecordNames`.
- **Cost.** On a node with any superseded or uncommitted content, a receipt waits for two hurried staging epochs, about ten seconds, and for any backup that is running.
