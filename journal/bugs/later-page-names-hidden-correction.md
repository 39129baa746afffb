# A later page named a correction that was hidden by then

**Found** by `picket chaos`, seed 4001, which a model ran.

**How it showed.** A user was suspended between two pages. The next was empty, and still said that "editoin" was searched as "edition".
By promise 7, corrections depend only on what the user may see at the snapshot. That user had been shown the word before, so nothing leaked.

**Cause.** [The page token keeps the corrections](pages-of-corrected-search-end-early.md), and nothing checked them again.

**Fix.** A later page surveys those words, and leaves out any that no visible chunk has. That costs one round to the shards for each typo.
If a shard can't be surveyed, or the chunks change three times running, the page keeps the token's words, so that its results don't end early.

**Test.** `TestALaterPageNamesNoCorrectionThatIsHiddenByNow`.
