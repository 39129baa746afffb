# A later page named a correction that was hidden by then

**Found** by `picket chaos`, seed 4001, which a model ran.

**How it showed.** A user was suspended between two pages. The next was empty, and still said that "editoin" was searched as "edition".
By promise 7, corrections depend only on what the user may see at the snapshot. That user had been shown the word before, so nothing leaked.

**Cause.** [The page token keeps the corrections](pages-of-corrected-search-end-early.md), and nothing checked them again.

**Fix.** A later page surveys those words, and leaves out any that no visible chunk has. That costs one round to the shards for each typo.
At first the page kept the token's words if a shard couldn't be surveyed, or the chunks changed three times running, so that its results didn't end early. That named hidden words again.
Now it uses only the words that the other shards confirm, and is `partial`. Its token keeps all of the first page's, so the next page looks again.

**Test.** `TestALaterPageNamesNoCorrectionThatIsHiddenByNow` and `TestALaterPageNamesNoCorrectionThatItCannotConfirm`.
