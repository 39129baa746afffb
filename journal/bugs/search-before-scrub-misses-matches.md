# A search before the scrub missed matches

- **Found by** an independent check of damaged files, which a model ran. It is what the scrub left of that find.
- **It showed** as searches by words that lacked matches, without `partial`, between damage to the postings and the scrub's next pass.
- **Cause.** Searches trusted mapped files: postings, long vectors, and short vectors that were not yet in memory. Those were also read into memory unchecked.
- **Fix.** Every reader verifies the bytes that it has read. See [finding damage in segments](../scrubbing-segments.md).
- **Test.** `TestAnAnswerFromADamagedFileIsTheTwinsOrRefused`, `TestVectorsFromADamagedFileAreTheTwinsOrRefused`, `TestASearchJustAfterDamageIsRightOrIncomplete`. For the other side, `TestASearchDoesNotTakeAnErasureForDamage`.
- **Cost.** A shard's part in a search by words takes half as long again, and 0.8% of the mapped files' size in memory.
