# A small count is refused beside a large patch

**Found by** an independent check of [the fix for patches during a search](patch-during-search-is-missed.md), run by a model. That fix caused it, and no release has it.

**How it showed.** A count of 5 documents got `invalid_argument` while 1,000 others, with 2.1 million keys in all, were patched.

**Cause.** A count reads each patched document to see whether it matches, and passed on the refusal for their size.

**Fix.** As the results do, a count that can't read them waits for the shards to index them, and asks again. It is `partial` if they are late. A refusal stands only if it comes without them.

**Test.** `TestALargePatchOfOtherDocumentsRefusesNoCount`.
